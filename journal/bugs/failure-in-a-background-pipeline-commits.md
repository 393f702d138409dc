# A failure in a background pipeline committed a short answer

**How it showed.** An independent test of `stream` ran `cat absent | while read ...; done & wait`, and the job succeeded.

**Cause.** A pipeline was known to be in the background only by its last command, and bash runs no trap before a loop there. A text that also stood in the foreground was passed over, and so was a job that nobody waited for.

**Fix.** Bash's parser finds where such a pipeline ends. A text that stands in both places is watched in both, and fails the job if that could have changed a status.
The outermost script stays for the jobs that hold its output, as the sandbox does anyway.

**Test.** `a_failure_in_a_background_pipeline_fails_the_job`, and `a_sound_background_pipeline_is_left_alone`.

**Cost.** A foreground `sort | head` fails the job if the script has the same text in the background too.
