# The old targets of some links still count

**Found by** an independent review of [the fix for links](night-counts-the-old-target-of-a-link.md).

**How it showed.** A link was pointed at other content, and the next night counted the old content with status 0. This happens if the night uses no cohort store, if the link is the adopted folder itself, or if an earlier release has adopted it.

**Cause.** Without a store, `RewriteCheck::meet_holders` asks only about files that have stand-ins. In the other two cases the catalog has only the path to which the link led.

**Not fixed.** No fix has been tried. For the first case, such a job could also ask about every file that has a second path. The second needs the folder's path as it was given.

**Test.** The expected failures `ordinary-night-counts-the-old-target-of-a-link` and `night-counts-the-old-target-of-a-linked-folder`. The third case has none.
