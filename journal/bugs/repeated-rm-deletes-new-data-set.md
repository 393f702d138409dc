# A repeated removal deleted a new data set

**How it showed.** A `data rm` lost its answer. Somebody used the name again, and the repeat deleted that data set too.
`data drop` could do the same to a file, and a repeated `share` could undo an `unshare`.

**Cause.** These requests named only their object, and were carried out each time that they came.

**Fix.** A command's own repeats are [known by their nonce](lost-answer-then-refused.md). A removal also names the `id`
of its data set, which no later one has, and is done if that one is gone. After status 4 that id is the token to repeat it
with. The tokens of edits [outlast their data set](forgotten-tokens.md).

An independent check found that a removal which had seen no data set still went by name alone, so that its repeat could delete one that was made
meanwhile. It now says that it has seen none.

**Test.** `a_removal_that_meant_no_data_set_spares_one_that_is_made_before_its_repeat`,
`a_repeated_removal_spares_the_data_set_that_has_taken_the_name`,
`a_repeated_sharing_does_not_undo_a_later_unsharing` and
`a_removal_with_its_token_spares_a_later_data_set_that_is_the_same_in_all_else`.

**Attacked.** An independent check paused a `data rm` between its request and its answer, restarted all three
schedulers, and used the name again. It did the same with a `data drop`, and added a new file of that name. Both
commands succeeded when they woke, and the new files were read back.

**Cost.** `data ls --json` has a new field, and `data rm` a `--token`. A client of version 4 still removes by name alone.
