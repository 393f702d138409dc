# A wrong MTU sent a job in circles

**Found by.** An independent test of the limits, which dropped packets of over 1,000 bytes between two halves of the workers.

**How it showed.** Sound workers were quarantined by turns, and the input was mapped again and again. 20 workers had not ended after 15 minutes, and the job gave no reason.

**Cause.** A link was tested with an empty call, which passed. So the leader learned of one pair from three failed tries, forgot it after 60 s, and dropped the output of whoever had three such pairs.

**Fix.** A link whose transfers connect and then break a second time is probed with 10 kB in a slot. If that fails too, it gets calls with one full packet each way. If those fail, the link is cut like any other, the survey uses full calls too, and only such a call mends it.
No pair is judged by its transfers while calls may yet explain them, and a pair that keeps failing is kept apart twice as long each time. A job says that its transfers keep breaking, and names the MTU if full calls have failed.

**Not taken.**

| Option | Why not |
|---|---|
| Every call carries full packets. | Every pause and every yield begins calls, and they take no slot. |
| Full calls begin without a probe. | It was built first. But a link that merely loses packets then has them cross without a slot, and the checker counts any large packet as a transfer. |
| Every test is a granted transfer. | Each failure holds a slot for about 3 s, and a survey has thousands. |
| A full call follows only a transfer that is given up. | A resumed transfer begins with records of 1 KiB, which pass most wrong MTUs. It may advance at every try, and never be given up. |

**Test.** `a_job_goes_round_links_that_drop_large_packets_and_they_are_used_again_once_mended` and `a_job_that_cannot_go_round_a_wrong_mtu_names_it` in `sim`, and `a_job_goes_round_a_wrong_mtu_between_two_halves` in the lab.

**Cost.** The two packets of a full call cross the switch without a slot, as handshakes do. That happens only once a probe has failed three times on a link that connects. The data port has a third greeting for such a call, by which the lab's meter leaves it out. The checker would count each packet as a transfer, but has no such fault.
