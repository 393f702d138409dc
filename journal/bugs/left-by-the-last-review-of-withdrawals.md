# What the last review of withdrawals has left

An independent review of the last fixes found these. There was no time to try a fix or to write a test.

| What happens | Cause |
|---|---|
| A replacement with only her groups is counted as her relative. | `check_successor` takes it for a file whose groups were numbered anew. |
| So is one under a new name, after a third person's readmission. | The two files no longer seem to declare the same people. |
| So is one that version 6 has replaced, or whose old sheet no output shows. | The first has no mark. The leader cannot look into a store's attached options, and without a store nothing has the sheet. |
| Jobs without a sheet are refused after the upgrade, though the headers are right. | An output's attached options pass for a sheet, and a repeated withdrawal records nothing if her line is gone. |
| A night asks for an archived file. | A carved note has a hash of the sheet's name for her, and only the latest marks are carved. This is from reading. |
