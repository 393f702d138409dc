# A token ignored `--reuse none`

**How it showed.** With the token of a job that had reused everything, `--reuse none` exited 0 with that job, so the check
of reuse compared an output with itself.

**Cause.** A job's fingerprint held only what decides its output if all goes well.

**Fix.** A token now stands for all of this:

| request | what must be the same |
|---|---|
| a job | its user; its kind, revision, options and attachments; the hash of its reference; each shared file's path, length
and times; each data set's name and content; `--copies`, `--reuse`, `--priority`, `--stages`, `--waves`, `--reducers`,
`--split-size` and `--partition-size` |
| `run --adopt` | that, the folder, its options, and the files that are found there |
| `data put` | the data set's name and copies, the files' names and content, and that they are stored |
| `data adopt` | the name, and the paths and content of the files that are found |
| an edit | the very data set, what is removed, `--replace`, and the files' content or else the folder, its options and the
content of what is found there |

Where the output goes, `--timeout` and `--block-size` are left out: they change neither what is computed nor what is kept.
The new options are compared with the job's stored spec, so fingerprints are unchanged.

**Test.** `a_token_stands_for_every_option_of_its_job`.

**Attacked.** An independent check changed the leader and restored a backup after the first submission. The token was then refused with `--reuse
none`, by `run` and by `submit`, and with `--reuse pileups`. With `--reuse all` it gave the old job. The token of a job with `--reuse none` was
refused without that option.

**Cost.** A retry must repeat the scheduling options too. It may leave out the two sizes, as it always could, since it then accepts any.
