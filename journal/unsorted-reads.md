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

CPU seconds, as the medians of three alternating runs on a quiet 32-core machine. The first two rows are the example
`time_tasks` with 512 MiB and splits of 128 MB. The others are `sluice run` on the data of `bench kernel`.

| | `bgzip -t` | before | after |
|---|---|---|---|
| one sample at 30× on 36 Mb, unsorted: map, and flush | 4.3 | 13.7 + 1.4 | 6.7 + 1.1 |
| the same reads, sorted | | 3.7 | 3.9 |
| 32 samples on 1.9 Mb, unsorted, 16 cores | 7.5 | 15.8 (14.1 to 16.4) | 14.3 (14.1 to 14.5) |
| the same reads, sorted | 5.1 | 9.1 | 9.2 |

So on the larger genome unsorted reads now take twice what sorted ones do, where they took four times. We had aimed for
1.7 times `bgzip -t`, and reached 1.8 and 1.9. On 16 cores sorted reads take 1.8 too, so the rest must come from what
both have in common. With a genome of 400 Mb and 64 MiB, a map only went from 4.3 s to 3.2, where `bgzip -t` takes 0.7
(two runs on a busy machine).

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
