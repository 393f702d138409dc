# Large options lay open in the temporary folder

**How it showed.** Shipped files and sample sheets could be read by every user of the client's machine while they were
uploaded or checked.

**Cause.** Two temporary folders were made with the usual mode.

**Fix.** Every temporary folder of the client comes from `private_folder`, with mode 0700. A scheduler makes its own
folder so too.

**Test.** `options_wait_in_a_folder_that_no_other_user_can_enter`.

**Cost.** None.

A shipped file that the client unpacks was also open to all for a moment, though inside that private folder. It is now made with its final mode.
