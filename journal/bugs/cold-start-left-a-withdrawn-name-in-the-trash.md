# A cold start left a withdrawn name in the trash

**Found by** `checker.nights --mornings`, in one of twelve runs.

**How it showed.** A night that listed her as withdrawn lost its leader, and then committed. All schedulers were restarted, and all her outputs were removed. Two workers still had her name in their trash.

**Cause.** This is inferred from the run's history, and the blob itself was not identified. A cold start kept every uncommitted version from going with its baseline, also the abandoned first try of a job that had ended.

**Fix.** Only a store that an unfinished job reads is treated so. The earlier tries on such a store are still spared, which is a known issue.

**Test.** `a_version_from_before_a_cold_start_does_not_go_with_its_baseline`, whose new case fails without the fix.
