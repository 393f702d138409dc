# A lazy adoption often left no note, so `--overwrite` still replaced its files

**How it showed.** After `run --adopt`, a run without a cluster replaced the adopted output with status 0. It did so if the folder was named through a link or held a link to the output, or if any folder below it could
not be listed. A path relative to a root of the workers got no note either. Other notes outlasted `data rm`, and made later runs refuse: those in hidden folders such as `.snapshot`, and those whose files had been removed.

**Cause.** The client searched for [the places of its notes](local-overwrite-replaces-an-adopted-output.md) by other rules than the workers search for files. It followed no links, entered hidden folders, and gave up at the first error.
`data rm` looked only beside files that were still there.

**Fix.** The client now searches as a worker does, passes over what it cannot list, and does so on a thread that does not keep Ctrl-C from being heard. For a relative path, `run` asks the catalog once its job has ended.
`data rm` looks in the folder of every adopted path, and only after the removal.

**Test.** `a_lazy_adoption_leaves_notes_wherever_it_finds_an_output_and_a_removal_takes_them_all`.

**Cost.** `run --adopt` with a relative path asks for the data set's files once more.

**Left.** See the page of the first fix.
