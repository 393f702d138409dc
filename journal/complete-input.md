# Input is complete, or the command fails

**The problem.** Several ordinary commands ended with status 0 and without some of their input. Each was shown by a
script against the build before this change.

| command | result |
|---|---|
| `variants` on a folder with a subfolder and a `*.sam.gz` | one sample of three |
| `wordcount` on a prefix with `_b.txt` | that object was left out, though the same folder kept it |
| `stream` on a gzip file of 1,000 lines | 2 lines |
| `data adopt` while the third worker had yet to join, with the settings of `cluster init` | two files of three |
| `data adopt` with a drained worker down, or over a mount point that was never seen mounted | that worker's files were left out |

Paths, adoptions and S3 each had their own idea of a folder. An adoption also guessed whether a silent worker mattered:
it did without "retired" workers, gave a replacement two minutes, and kept a file of inodes and mount times on each worker
to tell an emptied folder from a bare mount point.

## Which files

One function, `folder::is_input`, now judges each file, whoever has listed it.

- *Descend everywhere.* A path would then take `old/` and `failed/` beside the reads, which is a wrong answer too. So a
  path refuses input in a subfolder until `--recursive` or `--flat` says which is meant. Adoption and S3 always
  descended, and still do.
- *Go by the name alone.* Adoption and S3 used to take a BAM file without an extension, and would now have dropped it
  silently. So a file with another name has its first 4 KiB read. Aligned reads under another name are refused, since
  `A.bam.old` is as likely as `A`. FASTQ is taken, as `kmers` always did. A reference's `.dict` begins as SAM does, so it
  counts as an index.

A data set has no job, so `data adopt` cannot know the kind.

- *Adopt everything, and let each job choose.* The leader would choose by name, since it cannot read a file. The FASTQ
  files would be hashed for nothing, and two workers' `align.log` would differ and fail the adoption.
- *Require `--for JOB`.* Every existing command would break.
- *A folder with BAM or CRAM files is adopted for `variants`.* We chose this. The other built-in jobs now refuse those
  formats, so none can miss what was left out. That is not so for SAM or FASTQ, which are text, and so those imply
  nothing. A worker that has only logs cannot know what the others have, so the leader asks all again in that case.

## Compressed text

Text jobs refuse gzip, zstd, xz, bzip2, CRAM and compact parts. Decompressing would make each such file one split on one
thread. The check looks at the two ends of a file as the reader passes them. Reads of their own would have tripled the
requests for a small object on S3. We first expected a compact part to be known by its end alone, but the first part of
a VCF begins with a gzipped header, and is refused for that.

## An output on S3

`_SUCCESS` lists a hash of each object's name and ETag. A prefix that has one, or lies just below one, is checked against
it, and the one above is looked at before and after the listing. A copy of an output has other ETags, so if no hash
matches, the objects are only counted.

## Who must answer

The roster has every worker that has ever joined, with its roots and mounts, and only `admin forget` shortens it.

- *The roster alone* cannot know a worker that has never joined, so it needs a size. `cluster init` does not know how
  many machines will be installed. A default would be a guess, so an adoption of a whole folder is refused until somebody
  says. `--expect-workers` survives a rollback of the log, but takes a restart to change. `admin roster-size` is the other
  way round. The later of the two holds.
- *Keep `--allow-absent`.* It ended in success after a timeout, and a script that has it never fails. `--without` names
  workers, and those are not asked at all, so the result does not depend on who happens to be up.
- *Refuse every worker that has no file in the folder.* This is the simplest rule, but a night's batch of ten files on
  400 workers would need 380 names. A bare mount point is an empty folder, so we refuse a worker only if it has no file
  and the nearest folder that exists is empty.
- *Refuse any empty subfolder too.* An empty `tmp/` beside the reads is too common. So a mount inside a folder that has
  other files is missed only if the roster, `/etc/fstab`, a unit of systemd or a `--root` names it.
- *Believe an empty folder that is a mount point.* In a container the host's bare mount point is one.

One case remains, which no program can tell from a sound machine: a disk that was never seen mounted, that nothing names,
and whose place is not empty or lies beside other input.
