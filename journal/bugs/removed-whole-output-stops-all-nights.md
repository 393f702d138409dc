# A removed whole output stops all later nights

**How it showed.** In an independent test of the refusals of nights, a user had changes delivered, then a whole output, and removed that. Every later night was refused, though files had only been added.

**Cause.** A night may pass over a job only if it undoes nothing of it. Without its output, nothing was known of that job.

**Fix.** Every version that a user may have had since her last changes is remembered, and is compared by its members. It can also be given as `--since`.
An ordinary output is passed over if files have only been appended, which the identities of the data set show.

**Test.** `a_whole_output_stops_no_night_that_undoes_nothing_of_it` and `a_night_can_count_from_the_removed_output_that_it_asks_about`.

**Cost.** Those jobs' records keep their members until the next changes are delivered. After a whole output that did not run on the store, a night with a withdrawal or a drop may still ask for `--since`.
