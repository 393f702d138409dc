# A file's name forged lines of the log

**How it showed.** A name with newlines put a whole audit line in another's name into the leader's log, and its escapes reached
an operator's terminal.

**Cause.** Texts of failures were printed as they were.

**Fix.** Control characters are escaped where text leaves the program: in every field of the log, in every cell of a table, and
in all that a command prints. The further lines of a job's reason are marked with a bar.

**Test.** `a_files_name_forges_no_line_of_the_log_and_commands_no_terminal`.

**Attacked.** An independent check put a forged line, a terminal's escapes and a carriage return into the names of an adopted and an uploaded file,
and into a `stream` program's standard error. None came through raw in `status`, `report`, `wait`, `jobs`, `data ls`, `audit` or `shares`, and no
node's log had the line or the escape.
