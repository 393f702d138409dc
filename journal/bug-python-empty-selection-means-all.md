# In Python an empty selection meant everything

**How it showed.** `to_arrow(samples=[])` and `submit(regions=[])` gave all rows, and `samples=["A,B"]` gave two other
samples.

**Cause.** An empty list became no option at all, and the command line split each name at its commas.

**Fix.** The defaults are `None`. An empty list for any option raises `ValueError`, and so do `add(name, [], adopt=folder)`
and a comma in a listed sample. `--samples` takes a name with a comma whole if it is a sample, and refuses it if it is also a
list of samples.

**Test.** `test_an_empty_selection_is_not_everything`.

**Cost.** Code that passed an empty list for "all" must pass `None`.
