# One function decides the cluster's health

**Problem.** A test in a browser found lost data shown as healthy, and a failed delivery as a success. The page, `sluice data ls` and the metrics each had a rule of their own. None looked at a cohort store's copies or at a delivery, and the page's banner looked only at nodes.

| option | why, or why not |
|---|---|
| The leader computes the problems. | A caller may see only some data sets and jobs, so it would need the three listings' rules of access once more. Not built. |
| A pure function of the three listings (`web/src/health.rs`). | Chosen. It shows each caller just what that caller may list, and the metrics count by the same functions. |

A missing third copy was as red as a lost file. It is now no problem at all, since every commit begins that way.

**Cost.** `sluice nodes` makes two more requests, unless it is given `--json`. A job's page asks for the data sets every five seconds.

## The earlier leader's figures

A new leader has no history of a job, so after a failover the mapped input seemed to fall from 459 to 12 MB with no fault to explain it.

| option | why, or why not |
|---|---|
| The leader logs each running job's figures. | Every job would write to the Raft log every few seconds, only for a picture. Not built. |
| The page keeps what earlier leaders have told it. | Chosen. It draws their progress and lists their faults, and says how far the last one had come. It costs the cluster nothing. |

**Left.** A page that is opened after the failover, a saved report and `sluice report` still have only the new leader's term, and say so.

**Tests.** One browser test now presents a certificate to a follower's web port, and another follows a delivery to S3 that is first refused. Neither found a bug.
Headless Chromium has no dialog for choosing a certificate, so the test sets the profile's `auto_select_certificate`.
