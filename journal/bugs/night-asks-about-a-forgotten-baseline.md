# A night asked about a job whose samples the catalog had forgotten

CI found it, in one run of the checker's nights: a reader's night failed with "the samples of job 9, which you may have, are no longer known". The record was not kept. Reading the code gave two histories with that
message, and both repeat without any fault. Which of them CI met is not known.

- A night is given `--since 9`, and its changes never arrive. That choice holds for the next night. Job 9 was never delivered, so its samples went with its output.
- The user has changes, and then two whole outputs with other options. The second made the catalog forget the first. Her first changes with those options still allowed for both.

One fact was kept three times. The choice of baselines, the removal of an output and the end of a delivery each had their own idea of which jobs a night may go by. All now ask `is_replaced` and `may_be_baseline`.
The latter also counts nights that are still running, whose baseline a later delivery used to take away.

`a_night_keeps_the_start_that_was_named_though_that_output_is_gone` and `no_night_asks_about_a_whole_output_that_a_later_one_has_replaced` show it.
