# A readmitted person was listed as changed

**Found by** `checker.nights --mornings`, in one of six runs.

**How it showed.** She was withdrawn and readmitted between two nights, and the first night's output was removed. The second listed her as changed.

**Cause.** Only the names in her former file were remembered, and not which file it was.

**Fix.** The file is remembered too. If it is back with the same names and sheet, nobody in it has changed. A review of the fix added the sheet, and found that another index goes unseen, which is a known issue.

**Test.** That check, which shows it only in some runs.
