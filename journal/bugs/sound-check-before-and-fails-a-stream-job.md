# A sound check before `&&` failed a `stream` job

**How it showed.** An independent test found that `gzip -t f && ...` and `a && awk '{x; y}' || b` failed, although they had worked under `errexit`.

**Cause.** Only a few programs were known to answer "no". A `;` in a quotation or a group was taken for the end of the list. The last list of a tested function was judged as if its status were dropped.

**Fix.** Programs that are asked only to check a file may say no. Quotations and groups are skipped. The last list of a function or a script is judged where that was called.
`tool >g && rm f; cat g` still fails the job, since it hides a short answer.

**Test.** `a_check_or_a_tested_list_may_fail`.

**Cost.** `gzip -t f && zcat f` skips a damaged file, as it says.
