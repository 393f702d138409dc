# A folder's name could forge a line of `data ls`

**How it showed.** An analyst adopted a folder with a line break in its name. What followed the break began a line of its own in the operator's `data ls`.

**Cause.** The cells of tables were escaped, but not the notes below them, nor a job's warnings.

**Fix.** Those are escaped too.

**Test.** `a_files_name_forges_no_line_of_the_log_and_commands_no_terminal`, which now looks at `data ls` as well.

**Cost.** None.
