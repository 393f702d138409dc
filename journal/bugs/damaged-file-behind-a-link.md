# A damaged file behind a link was not set aside

**Found by** an independent test of limits.

**How it showed.** A new file was adopted by a link whose target has another name, and was then cut short. The night failed in spite of `--set-aside-bad-files`.

**Cause.** A failure is a file's own if its text names the file, and this one had only the target's path.

**Fix.** The paths of the file's copies count as its names. A field in the failure would be the better rule, and is not there yet.

**Test.** `a_new_file_that_is_cut_short_behind_a_link_is_set_aside`.
