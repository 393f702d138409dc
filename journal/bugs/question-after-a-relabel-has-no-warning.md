# A question after a relabel named the old carrier without a warning

An independent test of questions found it. `fetch data:NAME` warns if the data set has changed since its output, but that compared only files and withdrawals.

A job's record now has those of its lanes that a relabel or a first sheet has moved since. The hash of the data set stays as it was, since tokens depend on it.
`a_question_warns_that_the_persons_have_changed_since_its_output` shows it.
