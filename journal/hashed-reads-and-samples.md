# Two costs that only real processes showed

**Problem.** `congested-400` took 80.5 s where 9f91f8c7 took 64, and the simulator showed no change ([the runs](against-9f91f8c7.md)). On 395 separate machines with 11,600 files, a night never ended.
The planner, writing ahead and the larger reports of flushes were all suspected, and none was the cause of the lost time.

## Whole chunks

The lab had begun to hash its files before the clock starts, as a user's adoption does. That explains the longer preparation, of 65 s or more. Hashed files also get spare runs, in idle slots, and those are metered.

A hashed file is checked in chunks of 64 kB. Each split read the header's chunk again, and both of its border chunks whole, so that the disks of a run with 2.66 GB of input gave 3.78 GB. A page cache hides the reading but not the hashing,
and the lab's disks have none. The simulator charged 15 kB for each split.

| 192 MB on 8 workers, in splits of 700 kB, one run each | Read besides the input |
|---|---|
| 9f91f8c7, whose lab did not hash | 3.9 MB |
| before | 59.6 MB |
| each executor holds a file's first chunk and its last two | 22.6 MB |
| **the worker holds them, and executors ask it** (`worker/src/executor/borders.rs`) | 18.7 MB |

The first try missed because maps change executors whenever another task runs beside them. It is the commit "Read each chunk of a hashed file once, and ask for sampled reads late".
A trace of the system calls shows what is left: with so few workers, a file's two holders take turns, and each change of worker costs a chunk or two. Files that have no hash yet are read as before, since a held chunk could hide a change.

The lab's shapes in the simulator now pay for whole chunks by the same rule. That costs `lab-congested-400` 0.6, 4.7 and 1.8 s with seeds 1 to 3.

## Samples of reads

Each flush reported its sampled reads, and the leader added them up and compared them in one step. That step took 3.1 s for 2,000 files in one wave, half of it for the sums, and leases ran out meanwhile.
Each addition unpacked and packed a file's whole sum, so 11,600 files in 16 waves took 48 s. The workers were dropped, and each new leader began again.

| Option | Why or why not |
|---|---|
| Compare them on one worker | Not built. A file's sample has about 16 kB, so `congested-400` has 32 MB, and one of its ports needs seven minutes for that. |
| Shuffle them by their keys | Not built. That is 9 s of the whole switch, and a file's splits must be added up before its keys are known. |
| Ask for them when the maps end | Not built. A worker that is lost before then would have all of its input mapped again, even for finished waves. |
| **Ask when the last stage begins to read a map output** | Built. Until then the job needs that worker anyway, and by then its later splits have ruled most of the reads out. |

A description of a map output now has only sums, in a report as in a hello. With `--allow-duplicates` nothing more is ever asked for. A file's portions are added up in one pass, and all of the comparison runs on other threads of the scheduler.

A first test compared the bytes that a late loss has mapped again, with samples and without, and failed with 15.3 against 8.6 GB. None of that was for the samples' sake: the figure depends on how many waves were open.
Changes of the ports' rate by up to 0.04% moved it between 8 and 21 GB, and in 12 such pairs the means were 13.3 and 12.7 GB. The test now counts the samples that are drawn, and fails if they are asked for only when the maps end.

On 100 workers with 500 files, the samples are still 16.8 MB of the 34 MB of control traffic. That is twice the least, since most files have two mappers and several waves.

## At full size

One run of `congested-400` on a quiet machine had mapped everything by 56.2 s, and was delivered before its next line of progress was due, at about 71 s. It had 178 MB of control traffic where there had been 230, 117 MB metered,
74,584 transfers and a peak of 40. **It gave no exact time, no CPU seconds and no check of the answer,** since it was stopped 150 s after the delivery, while it was saving its logs. Smaller runs gave the right answer.
With 40 workers that step took 12 s, all of it for the page of `sluice report --html`, whose table of the samples has to cross the lab's ports of 0.6 Mbit/s. The lab now saves the page last, with its limits lifted.

## What stands in the way of 40 MB and 12 s

The samples alone have 32 MB at least. Besides them, `congested-400` makes 55,000 to 75,000 transfers of about 700 bytes of control traffic each. In a profile of its schedulers, 30% of the time was the kernel's, 19% the runtime's, 13% went to zstd and TLS,
and 8% to the named functions of the state machine. So only fewer messages would help. [Sweeps](sweeps.md) give those, but cost this job 4% of its time.

## A leader that never answered again

CI's check under faults once found the leader silent for 190 s, from 0.3 s after it had lost a rack. By our reading, a job of one stage had finished its maps, and that rack had yet to tell its sampled reads.
Their map outputs were marked to be replaced, which only a plan in stages can do. So the stage found them lost again and again. They are now given up and mapped afresh. Some dozens of repeats of the check's first seconds did not meet that moment, nor had the randomized simulation.
A scenario that kills a worker at each of a hundred steps does, and hangs without the fix.
