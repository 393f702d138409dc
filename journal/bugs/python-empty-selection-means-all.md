# In Python an empty selection meant everything

**How it showed.** `to_arrow(samples=[])` and `submit(regions=[])` gave all rows, and `samples=["A,B"]` gave two other
samples.

**Cause.** An empty list became no option at all, and the command line split each name at its commas.

**Fix.** The defaults are `None`. An empty list for any option raises `ValueError`, and so do `add(name, [], adopt=folder)`
and a comma in a listed sample. `--samples` takes a name with a comma whole if it is a sample, and refuses it if it is also a
list of samples.

**Test.** `test_an_empty_selection_is_not_everything`.

**Attacked.** An independent check gave an empty tuple, set, generator, filter, view of keys and string, and a list of an empty string, as `samples`
and `regions` of `to_arrow` and as `regions` of `submit`. All 21 calls raised an error. Only the tuple got the `ValueError`; the others were refused
by the program.

**Cost.** Code that passed an empty list for "all" must pass `None`.
