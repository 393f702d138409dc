# A user's table was taken for the list of bad files

An independent review of the fix for [that list](list-of-bad-files-was-read-as-data.md) found it before any release. A folder's `set-aside.tsv` was left out of `wordcount` with status 0, whoever had written it.

It was told by its name alone. It must now also begin with the list's titles.

`a_users_own_table_is_read_though_it_is_named_like_the_list_of_bad_files` shows it.
