# A passing error of a disk hid a rewritten file

An independent review of the nights' verdicts found it.

A file's only copy was rewritten, and its disk then answered `ESTALE` for two seconds. The file had a temporary replica, and the night committed the old counts in 0.2 s, naming the file as unchecked.

A disk that gives errors counts as dead if another copy serves, and that was decided without a pause.

Such a disk is now asked again for 6 s, which is what a holder gets to rejoin. Each night costs that much more until a failed disk is unmounted.

`a_disk_that_gives_errors_is_asked_again_before_another_copy_excuses_it` showed it, until [no error was excused any more](lasting-disk-error-hides-a-rewritten-file.md).
