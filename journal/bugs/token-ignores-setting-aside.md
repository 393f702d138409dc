# A strict run got the output of a job that had set files aside

An independent test of tokens found it. A token's repeat without `--set-aside-bad-files` delivered the first job's output, which lacked a sample.

That option was not among those that a repeat is compared by. It now is. `a_token_does_not_stand_for_both_a_lenient_job_and_a_strict_one` shows it.
