# Timing a cut while third copies share the switch

A simulated fault test runs rounds of a job and an upload back to back, and cuts one worker off in the second. That round may lose 5 s and each later one 1.5 s, against the first.
It failed once third copies no longer waited for an idle cluster. It then also failed with no cut, since only the first round inherits no third copies.

These are the worst losses in 50 seeds of both plans, in virtual seconds.

| Rounds | Compared with | First | Later |
|---|---|---|---|
| as they were | the first round | 7.1 | 5.4 |
| as they were, with no cut | the first round | 3.1 | 5.7 |
| as they were | the same round of a twin with no cut | 5.8 | 3.5 |
| as they were, the later ones as a mean | the twin's mean round | 4.1 | 0.2 |
| with two copies | the first round | 4.3 | 0.9 |
| with the default copies, and 15 s after each | the first round | 4.4 | 0.9 |

The first attempt kept only the rounds with two copies. That was weaker, since no third copy ever met the cut.
The twin's same round is a poor baseline: the two worlds soon differ, and a round with no cut takes anything from 7.5 to 12.3 s.

The last three rows are now tests, with the old seeds and limits. The first of them has the old workload but would miss one slow round among twenty. The other two bound every round.
