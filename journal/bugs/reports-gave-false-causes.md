# Reports gave false causes

Independent tests of nights under faults, and of the page in a browser, found these. Each report had one sentence for several causes, and chose the commonest.

| What it said | Cause | Fix |
|---|---|---|
| Any wait after the maps was for "room on the disks, or a machine". | The account had one cause for all obstacles. | A stall records what the job lacked. An old report says that it does not know. |
| A night that waited for its holders was limited by the queue. | Nothing observed a night between its steps. | It charges that time to what it waits for, and hands its account on if it leaves the store. |
| A job that stood still was a second from its end. | An [earlier fix](small-transfers-wait-behind-stand-ins.md) let the estimate grow only after the maps. | An estimate is withheld once it has been given for four times its length and 10 s more. |
| A night that failed on a bad file "never ran". | Its charts were kept only if it ended in a step. | It keeps those of its last step. |
| A first night with a bad file had reused pileups. | Its second append took up the runs of its first. | The night adds up all that it has read. |
| Intact files could not be read. | A data set was as bad as its worst store. | A lost store has its own sentence, which is still critical. |
| All data was lost, just after a failover. | A new leader counted only the workers that had found it. | For up to 6 s the copies are called unknown, and raise no alert. |
| A plot lacked samples for "too few reads". | Any missing figure was put down to that. | It names the figure that is missing. |
| The page did not show maintenance. | Only the command line had that line. | Both take it from one function. |

An alert about data that is really lost comes up to 6 s later after a failover. Further values of `cause` were tried first, but a log of version 8 could not have carried them, so a stall has the new field `lack`.

The tests in `end_to_end/dashboard/causes.rs` show them, with `an_estimate_is_no_longer_given_once_it_has_proved_wrong` and `a_report_has_a_table_of_samples_that_can_be_searched`.
