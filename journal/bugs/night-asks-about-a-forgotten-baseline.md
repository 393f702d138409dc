# A night asked about a job whose samples the catalog had forgotten

CI found it, in one run of the checker's nights: a reader's night failed with "the samples of job 9, which you may have, are no longer known". The record was not kept. Reading the code gave two histories with that
message, and both repeat without any fault. Which of them CI met is not known.

- A night is given `--since 9`, and its changes never arrive. That choice holds for the next night. Job 9 was never delivered, so its samples went with its output.
- The user has changes, and then two whole outputs with other options. The second made the catalog forget the first. Her first changes with those options still allowed for both.

One fact was kept three times. The choice of baselines, the removal of an output and the end of a delivery each had their own idea of which jobs a night may go by. All now ask `is_replaced` and `may_be_baseline`.
The latter also counts nights that are still running, whose baseline a later delivery used to take away.

`a_night_keeps_the_start_that_was_named_though_that_output_is_gone` and `no_night_asks_about_a_whole_output_that_a_later_one_has_replaced` show it.

A review of the fix found a third history, in which `--since` names a job whose output is already gone, and which is known only as its store's head. That version is now remembered at the submission
(`a_night_keeps_a_start_whose_output_was_gone_when_it_was_named`). It also found that the fix went over all jobs for each remembered one, which is mended. The plain model had demanded the differences from the first of those two whole outputs. It now
allows them and does not demand them, as it does where no changes came before.

By that review's reading, three more end in the same refusal, and none in a wrong list: a whole output that is removed between its delivery and the confirmation, a `--since` that names a job over paths, and a named ordinary output whose
provenance is pushed out by 8 MiB of later ones. And a `--since` of a trial that is never delivered keeps the named job's names in the catalog.

The second and the third are mended: a provenance that a `--since` has named stays while that choice holds. `a_night_keeps_a_start_over_paths_that_was_named_though_that_output_is_gone` shows the second, and the third has no test.
The first stays. To keep the samples of every undelivered output that is removed would keep withdrawn names, and to pass over that delivery would give a wrong list.

The names in the record of a trial's delivery, or of a named job, stay too. The next changes with those options must list her as withdrawn, and only that record has her name. Forgetting it would turn that night into a refusal.
