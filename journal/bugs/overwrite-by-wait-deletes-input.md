# `wait` and `fetch` with `--overwrite` deleted the job's input

**How it showed.** After `submit DIR/reads`, `wait -o DIR --overwrite` deleted the reads. Python's `fetch` does the
same.

**Cause.** Only `run` had a guard, and the catalog forgot a job's input at its end.

**Fix.** [Only delivered files are replaced](overwrite-deletes-adopted-input.md). For input that is itself an
earlier output, a committed job keeps up to 4 KiB of its input's paths, one of each folder first, and every delivery
asks for those and for the input of unfinished jobs.

**Test.** `overwrite_spares_an_earlier_output_that_is_input_or_adopted`.

**Attacked.** An independent check gave a job an earlier output's file through a link in another folder, and restored
the schedulers from a backup after its commit. It then aimed `wait` and `fetch` at that output: by its name, through a
link, and through `..`. All three were refused, and the folder was unchanged.

**Cost.** A new field in the metadata, and one request before a folder is replaced. Files that options name, such as
`--sites`, [were added later](overwrite-misses-earlier-outputs.md).
