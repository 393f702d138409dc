# A shared folder was called empty while the workers restarted

**Found by** an independent check of clients' requests under faults.

**How it showed.** `data adopt --shared` exited 1 at once, and said that no worker had any files.

**Cause.** Nothing demanded that any worker had answered.

**Fix.** It is refused as unavailable then, so the command tries again.

**Test.** `first_year::a_shared_folder_is_not_called_empty_while_no_worker_is_up`.
