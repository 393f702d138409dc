# A cold start left a withdrawn name in the trash

**Found by** `checker.nights --mornings`, in one of twelve runs, and again by CI after a first fix.

**How it showed.** A night that listed her as withdrawn lost its leader, and then committed. All schedulers were restarted, and all her outputs were removed. Two workers still had her name in their trash.

**Cause.** This is inferred from the runs' histories, and the blob itself was not identified. An uncommitted version went with its *baseline*. That could destroy a lost history's output, so a cold start cut the tie, and nothing then erased the try.
The first fix cut it only on stores that an unfinished job read. That was left as a known issue, in the wrong belief that the check would seldom meet it.

**Fix.** A try is tied to its *own night*. It goes when that night ends. If it dates from before the latest cold start and the night commits, it goes when a user removes that night's output, as it would in any history. A restore, which fails the night by itself, cuts the tie.

**Test.** `a_try_that_names_the_withdrawn_goes_with_its_night_or_after_a_cold_start_with_its_output` and `a_version_that_a_backup_has_only_begun_does_not_go_with_its_baseline`. They replace `a_version_from_before_a_cold_start_does_not_go_with_its_baseline`, which asserted the leak.

**A review of the fix** found that a night also fails by itself after a rollback, once a worker tells that its changes were delivered. That destroyed the lost history's output. Such news now counts like a restore, here and for batches that were being added. `what_a_rolled_back_night_has_made_outlasts_its_failure` shows it.
Without a delivery, no worker knows that the night has committed, so a rollback looks like a restart. That is a known issue; to close it, workers must remember commits too.
