# One function decides the cluster's health

**Problem.** A test in a browser found lost data shown as healthy, and a failed delivery as a success. The page, `sluice data ls` and the metrics each had a rule of their own. None looked at a cohort store's copies or at a delivery, and the page's banner looked only at nodes.

| option | why, or why not |
|---|---|
| The leader computes the problems. | A caller may see only some data sets and jobs, so it would need the three listings' rules of access once more. Not built. |
| A pure function of the three listings (`web/src/health.rs`). | Chosen. It shows each caller just what that caller may list, and the metrics count by the same functions. |

A missing third copy was as red as a lost file. It is now no problem at all, since every commit begins that way.

**Cost.** `sluice nodes` makes two more requests, unless it is given `--json`. A job's page asks for the data sets every five seconds.

**Left.** A new leader still lacks the figures of the earlier term. The page now says so, and no longer claims that all work was kept or that input was not read.
No test has a browser present a certificate to a scheduler's web port.
