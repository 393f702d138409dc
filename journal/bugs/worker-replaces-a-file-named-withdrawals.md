# A worker replaced a user's file named `withdrawals`

**How it showed.** An independent check went through the calls that delete files again. A worker took over a folder that had
`withdrawals`, `withdrawals.new` or `chunk-hashes/draft-1` in it, and would replace or delete those.

**Cause.** These names were added after the list of those that a new folder must not have.

**Fix.** They are on the list.

**Test.** `a_folder_with_someones_files_is_refused_untouched`.
