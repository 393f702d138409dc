# An overwrite deleted a file that was open for writing

**How it showed.** An independent test of overwrites held a part open through two overwrites, and then wrote and synced. The write was in no file.

**Cause.** The file was unchanged when it was judged, and nothing asked who had it open.

**Fix.** The client tries for a read lease before it deletes a file. The kernel refuses that if any process has the file open or mapped for writing, in any container. Where there are no leases it searches `/proc`. Only a file's owner may ask, so a colleague's folder stays for her next overwrite.

**Test.** `a_late_write_to_an_old_output_outlasts_every_overwrite` and `a_colleagues_previous_output_is_left_to_her_since_its_writers_cannot_be_seen`.

**Cost.** Where colleagues take turns at one folder, old outputs stay longer.

**Left.** A writer on another machine cannot be seen. No network file system was at hand to try.
