# Quick resets hid a transfer's progress

**How it showed.** An independent check reset the data connections of a fast cluster after every 6 MB or so. A download of 60 MB failed
and blamed firewalls, and a sort was not done after 200 s, since sound workers were taken to be cut off.

**Cause.** A receiver reports its progress every 200 ms. To the leader, a try that broke sooner had moved nothing. It was not resumed,
and three such tries in a row made the pair unreachable.

**Fix.** From its second failure on, a transfer that had a slot is suspended even if it has reported nothing. The next try's receiver
says how much it has, and if that is more than was known, the count of failures begins again.

**Test.** `a_transfer_that_breaks_before_each_report_is_resumed_for_as_long_as_it_gets_further` in `coordinator`.

**Cost.** The bytes of the first such try are sent again.

**Left.** A transfer [could start over for ever](transfer-starts-over-for-ever.md), which has since been fixed.
