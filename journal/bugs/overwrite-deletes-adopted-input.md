# `--overwrite` deleted adopted files

**How it showed.** `run --adopt /p/reads -o /p --overwrite data:x` deleted the only copy of its input, and exited 0. So
did a job on a data set that was adopted earlier.

**Cause.** The option deleted whatever was in the folder, except for paths that it found on the command line.

**Fix.** The rule is turned round: only files that Sluice delivered are replaced. Each has a mark, a hash of its name,
length and content, in an extended attribute, or else in a hidden list. The folder is checked before the work, before the
exchange, and after it, when a stranger makes it be exchanged back. An earlier output can itself be adopted, so the
client also asks the leader for the paths of adopted files. Names alone would not do, since another tool also writes
`variants.vcf.gz`, and `data get` writes any name. A list in every output would have changed what `diff -r` and other
readers see.

**Test.** `overwrite_replaces_nothing_but_what_sluice_delivered`,
`overwrite_spares_an_earlier_output_that_is_input_or_adopted` and
`a_file_that_is_added_during_the_work_is_not_overwritten`. `is_never_overwritten_unasked` used to expect that a user's
file was deleted, and now expects a refusal.

**Attacked.** An independent check adopted an earlier output with `--lazy`, through a link, and changed the leader. It
aimed `data get`, a job over that data set, a job over other input and a `fetch` at the folder. All four failed, and the
folder was unchanged.

**Cost.** Outputs of earlier builds, and copies that lost their attributes, have no marks and must be removed by hand,
once. There is a new request, `InputPaths`. See also [what it missed at first](overwrite-misses-earlier-outputs.md).
