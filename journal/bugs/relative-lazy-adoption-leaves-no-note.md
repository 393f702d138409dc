# A lazy adoption of a relative path left no note, so `--overwrite` replaced its files

**How it showed.** An earlier output was adopted with `data adopt --lazy` or `submit --adopt`, by a path relative to the workers' roots. A run without a cluster then replaced its only copy, with status 0.

**Cause.** The client does not know the workers' roots, so it could not tell where to leave [its note](local-overwrite-replaces-an-adopted-output.md). The catalog tells it only once the workers have listed the folder.

**Fix.** Both commands wait until no listing is awaited, but no longer than ten seconds or `--timeout`. Then they leave notes beside the files that the catalog has. Ctrl-C ends the wait of `submit`, which still prints its job.

**Test.** `a_lazy_adoption_of_a_relative_path_waits_for_the_listings_and_leaves_a_note`.

**Cost.** With a relative path these commands no longer return at once. They take the full ten seconds while a worker is down, and ask for the list of data sets ten times a second meanwhile. The job does not wait for them.

**Left.** An output whose worker lists it only after the wait gets no note. A wait without a limit would close that, but the adoption would
no longer be lazy. Telling clients the roots would change the protocol, and there was no time for that. Neither was built.

An independent check adopted two outputs by relative paths, one with `submit` and one with `data adopt --lazy` and the form `./path/`. A run without a cluster then refused to overwrite either.
The adoption of a path that no worker has did not wait out the ten seconds.

**Later.** [One rule](../overwrite-keeps-the-old-folder.md) has dealt with what was left, and the known issue is gone.
