# Unsorted reads

**The problem.** No wave can end before every unsorted file is mapped, and such files mapped three to four times as
slowly as sorted ones. On 192 machines that decided when the job ended.

**Where the time went.** It depends on the genome's size far more than we expected. With 1.9 million bases, as in
`bench kernel`, all of the reference fits a mapper's cache, and one thread took only 1.3 times what `bgzip -t` does.
With 48 million it took 4 to 6 times. Nearly every read then loaded a page of the reference: a system call for 4 kB, a
checksum, and the unpacking of 3,072 bases for the sake of 150. Finding the read's builder missed the cache too.

| option | verdict |
|---|---|
| Cache the packed reference, at a quarter of the size | Not built. It helps only if nearly all of it fits, and a human genome takes 750 MB. |
| Read only a read's own bases from the file | Not built. The checksums cover 4 kB, and their layout is part of the reference's identity. |
| Distribute a whole split by position on the disk first | Not built. It writes as many bytes as the input has, to gain only where memory is small and the genome large. |
| **Hold reads back, and count them sorted by window** | Chosen (`count/backlog.rs`). It gains in proportion to the memory, and the kernel is unchanged. |

A waiting read has no name and no tags, and one bit for each quality, so it takes about 140 bytes instead of 330. The
backlog holds 15 reads for each window of the genome, or a sixth of the thread's memory if that is less. Sorted reads
never enter it.

Seconds to map on one thread with 64 MiB, by the example `time_tasks` of `cdbdc1d`. There were two runs of each, side by side on a
busy machine, so read them as ±20%.

| reads | genome | `bgzip -t` | before | after | the same reads, sorted |
|---|---|---|---|---|---|
| 2.8 million | 1.9 Mb | 1.64 | 1.95, 2.19 | 2.15, 2.92 | 1.38, 1.83 |
| 1.5 million | 48 Mb | 0.82 | 3.25, 3.42 | 1.35, 1.40 | 0.84, 0.87 |
| 0.5× | 400 Mb | 0.69 | 4.07, 4.58 | 3.07, 3.26 | 0.93 |

**Wrong guesses.**
- With sorted batches we let the cache of pages grow as before, since for a small genome it then holds everything.
  But half of the comparison's time went to waiting for those pages to come from main memory. Unpacking them again
  for each batch is cheaper, so the cache no longer grows for long sweeps.
- We meant to replace the builders with one log for all windows. Once reads came in order, finding a builder was 3% of
  the profile, and they stayed.

**Pieces.** Each split of an unsorted file makes a piece of every window's pileup. The combiner used to recode a value
whenever it had doubled, wherever it ran. So a stage's map recoded what it was only about to read, in both stages, and
a flush left up to half of a value in small pieces. Now the combiner only appends, and `Job::compact` recodes once,
before a value is written. For splits of 2 MB, a flush leaves 8.16 MB where it left 10.47 and sorted reads give 8.16.

**What is left.** Unsorted BAM compresses worse, so inflating the same reads takes 1.25 to 1.5 times as long whatever we
do. If the backlog holds under one read for each window, as with a human genome and the default memory, nearly every
read still pays for a page and makes a record of its own. Give such workers more `--memory` for each thread.
