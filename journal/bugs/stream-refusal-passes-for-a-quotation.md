# A report of a refused write passed for a quotation

**How it showed.** A mapper met a full disk, said `cat: write error: No space left on device`, and went on. Its short answer was committed, because a line of its
input read `log: No space left on device`. This was left over from [an earlier fix](stream-write-refused-unseen.md).

**Cause.** Those words anywhere in the input, the command or a shipped script turned the guard off for the whole try. So a job that searches logs for them had no guard at all.

**Fix.** Each time that they appear on standard error is judged by itself (`jobs/src/stream/refusals.rs`). If they follow `: `, `] ` or `(`, as programs report errors,
they are a quotation only if the command was given them after the same word, or at the start of a line or a field. Elsewhere they are judged as before.

**Test.** `a_reported_lack_of_room_is_heeded_beside_words_that_could_be_quoted`. The script that showed the bug passed with the fix.

**Attack.** An independent tester found that refused writes of `cat`, `sort`, `awk` and Python were heeded beside quotable input, and that plain quotations and `set -x` passed.
She also found the second case below.

**Cost.** A program that cuts those words out of a line, and prints them on standard error after a label of its own such as `reason: `, now fails its job. So does one that prints a constant of its own
in that way. On a cluster the job first waits for `--input-timeout`, and says why. The fix is kept, since the old bug was a wrong answer. `known-issues/stream-label-passes-for-a-report` shows the new one.

**Left.** A report still passes if the input has it after the same word, as a log of such errors may, or has the words at the start of a line or a field, or after over 10,000 different words.
So does a report in another form, such as the bare words, if the input has them at all. `known-issues/stream-refusal-passes-for-a-quotation` now has the very report as its input, and is expected to fail.
There a mapper that copies its input to standard error, and one whose write was refused, read and print the same bytes and end with the same status. Any rule about those
treats both alike, and to fail both would [refuse sound jobs](shipped-script-quotes-a-lack-of-room.md). To repeat the try does not tell them apart either, since a quota refuses every try.
