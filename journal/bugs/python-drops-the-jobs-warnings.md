# Python's questions dropped the job's warnings

**Found by** an independent test of the answers to questions.

**How it showed.** The command warned of skipped sites, and `Cluster.output(NAME).carriers()` did not. An answer's JSON also said `delivered: true`.

**Cause.** With `--json`, `fetch` printed none of the job's warnings on standard error, and described any folder as a delivery.

**Fix.** It prints the same warnings in every form, and an answer leaves `delivered` as it was.

**Test.** `test_an_answer_has_its_jobs_warnings_and_no_group_of_missing_values`, and `names_stay_text_and_no_figure_is_dropped`.

**Cost.** A `Job` repeats its warnings with each answer.
