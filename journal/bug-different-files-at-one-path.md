# Different files at one path were mixed

**How it showed.** An independent check gave the machines different files with one path, length and time of writing. The job counted
70% of one and 30% of the other, with status 0.

**Cause.** Nothing but the length and that time can be compared between machines without reading.

**Fix.** A worker that maps a part of a shared file first hashes sixteen pieces of 8 to 64 KiB, spread over all of it, once in each job.
That is the whole of a file of up to 1 MiB, and a sixteenth of a longer one, between 128 KiB and 1 MiB. A sample of 1 MiB of every
file would see more of those under 16 MiB, but made a small second night read two thirds of its input.
The hash goes with the run, also when that is kept, and the leader fails the job if a file
has two.

**Test.** `own_copies::different_files_of_one_path_and_length_and_time_are_not_mixed`.

**Cost.** Up to 1 MiB more is read for each worker and file, and version 5 has two more fields.

**What remains.** Larger files that differ only between the pieces still pass, and so does a file that only the client has
otherwise. To prove them equal, every machine that reads a split would have to read the whole file, and the client too. That is what
`data adopt` does, once.
