# Tests that had been loosened, and tests that failed now and then

| test | what was done |
|---|---|
| The simulator's client accepted any refusal that spoke of "this token", in three places. | It accepts none. They hid [a bug](bug-lost-answer-then-refused.md). |
| The torture test ignored the data sets of first nights. | Such a data set may be listed only if its job was accepted, or its outcome is unknown. That hid [a bug](bug-first-night-leaves-its-data-set.md) too. |
| A slow worker could be diagnosed with either of two causes. | It must be `SickWorker`. |
| One case in 50 of the model had to have mixed waves. | One in 20 must again. |
| A sequence of jobs had ten minutes for each, and no bound on the sum. | It also has 200 s for each job in all, and ten minutes for up to three, as at first. Ten minutes for any number of jobs was wrong: one slow worker can need longer only to read their input. |

Three tests had little slack.

- `every_byte_is_put_down_to_something` failed 4 times in 150 on a busy host, each time with 70 to 82 kB counted on the
  control port for 50 kB sent. The switch counts packets that TCP resends, and the test did not allow for them. It now reads from the sender's
  kernel how many were resent, and allows for exactly those. Without any, its limits are as before.
- The two tests of `isolation` that leave 70,000 nested folders took 222 s beside other users of the disk, of which 23 s were CPU time.
  They now keep the same folders in memory where the machine has room, and took 14 s.
- `waves` compared the mean of four seeds with 1.15, and other groups of four exceed that now and then. It now takes those four and twelve
  more, whose mean is 1.10, with the same limits.

The test of a plan's shares keeps its larger input, and the meter's other tests still wait for their streams to overlap: both
only set the scene. The switch's share of 0.2 in `diagnosis`, and the bound on what a wrong guess costs, were not looked at again.
