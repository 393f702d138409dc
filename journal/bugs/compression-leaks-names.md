# Packet sizes could confirm a guess at another user's names

**How it showed.** It was found by reading, and admitted in the limits. Someone who can submit jobs and watch packets could test
guesses at other users' file names, options and keys.

**Cause.** A worker's session was one compressed stream, in which only the orders of a delivery stood apart.

**Fix.** Each message has a `Subject`. The compressor forgets all that it has seen when the subject changes from one job to
another, and around any message that is not known to belong to one job or to nobody. Sessions compress less well while several
jobs run.

**Test.** `a_right_guess_at_a_secret_is_no_shorter_than_a_wrong_one`, which now also tries two jobs.
