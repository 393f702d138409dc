# Another copy excused any error of a live holder

An independent review of the nights' verdicts found it.

A file was rewritten, and its holder then met a loop of links on the way to it. With a second copy the night committed the old counts without a word.
With a temporary replica it committed them and named the file as unchecked.

A disk that has failed counts as dead if another copy serves. But every error other than a refused permission passed for such a failure, also one of the path or of the worker's own limits.

Those errors are now retried and fail the night, as does any failure to open a file whose disk has just said that it was touched.

`another_copy_excuses_no_error_of_a_sound_disk` shows it.
