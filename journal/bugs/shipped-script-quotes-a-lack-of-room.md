# A shipped script that quoted a lack of room failed its job

**How it showed.** A script given with `--file` ran `grep -cv "No space left on device"` under `set -x`. Its job failed, although the same line passed as the mapper itself.
No release had this bug.

**Cause.** Those words on standard error [count as a refused write](stream-write-refused-unseen.md), unless they may be a quotation. Only the input and the command line were searched for them.

**Fix.** Shipped text files are searched too. Compiled programs are not, since they may hold the words of every error.

**Test.** `a_shipped_script_may_quote_a_lack_of_room_from_its_own_text`.

**Cost.** A job that ships such a script did without this guard, until [reports were told from quotations](stream-refusal-passes-for-a-quotation.md).

**Left.** Programs that are installed on the workers are not searched.
