# What the last review of withdrawals has left

An independent review of the last fixes found these.

| What happens | Cause |
|---|---|
| A replacement is counted as her relative, in several ways. | See [its own entry](swapped-header-counts-her-after-a-replacement.md). |
| Jobs without a sheet are refused after the upgrade, though the headers are right. | See [its own entry](old-withdrawal-refuses-sound-jobs.md). |
| A night asks for an archived file. | See [its own entry](night-asks-for-an-archived-shared-file.md). |
