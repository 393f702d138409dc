# `--overwrite` asked about input before the delivery, and not after it

**How it showed.** A job was given an earlier output while `fetch --overwrite` was writing the next one beside it. The fetch then replaced that job's input, with status 0.
An adoption in that time was missed likewise. A large delivery takes hours.

**Cause.** The leader was asked once, before the first byte was written.

**Fix.** Every delivery from a cluster now publishes through one function, which asks again when the files are written, marked and synced.

**Test.** `overwrite_spares_an_output_that_became_input_while_the_next_was_on_its_way` and `an_early_upload_spares_an_output_that_a_job_has_come_to_read_meanwhile`.

**Cost.** One more request, so an overwrite needs a leader at its end too.

**Left.** The question and the exchange are two steps. A job or an adoption that is recorded between them has lost the race with the overwrite, like one that comes a moment
later. It then finds that its files have changed.
