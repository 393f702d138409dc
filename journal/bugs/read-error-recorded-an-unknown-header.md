# One read error left a sample that could not be withdrawn

An independent test of privacy found it, by failing one read while `cohort add` looked at a header. The header was recorded as unknown for good, and once the file was dropped its sample could not be withdrawn.

Any failure counted as a header that no job understands. A failed read now fails the command. Where an earlier release has recorded such a file, `--confirm` withdraws its column by name.

`a_header_that_cannot_be_read_is_an_error` shows it.
