# One queue for all copies, and stand-ins as ordinary blobs

**Problem.** Repair, stand-ins, third copies and a store's shipments each had a queue and a rule for giving way. Independent tests lost data in four ways
because copies waited for an idle cluster, and in a dozen because stand-ins lacked some rule that other blobs had.

## When a copy is made

| Option | Outcome |
|---|---|
| Keep idle slots, and shorten the hour of patience. | Not tried. A queue of transfers that never empties stopped them with no bound at all. |
| Begin them under load, but let them yield to every new request. | Not tried. That leaves one second in eleven, and only if both ports are free in that second. |
| Give third copies a smaller share than a user's. | Not tried. Steady uploads would then make them faster than they are served. |
| One queue by the copies left, with a user's share. | Chosen. Third copies still take half of the slots at most. |

We guessed that fair queuing would give that share by itself. It did not. Beside a simulated job whose transfers took 30 s each, on two slots, 8 of 12 small blobs had
their third copies after two minutes. A copy waited in turn for each of its ports, for a booking, and behind the transfers that were ready. So repair now reserves its ports against
jobs, and after five seconds it suspends what is in its way. Small third copies travel together. All copies are then back within two minutes of each of five losses, in 30 seeds.

A second wrong guess was that every blob which the queue passes over should count toward its bound on work. Blobs that had been queued before any worker had started then stayed in it,
and were copied although their other holders were on their way.

**Cost.** Work that follows a commit shares the switch with its third copies. In the simulator, with two slots and jobs and uploads back to back beside an isolated worker, the worst
round took 2.8 s longer than the first. That test's limit had been 1.5 s. It now asks for two copies, so that it measures the isolation alone.

A small second night straight after the first (`second-night --after delivery`, 8 workers, 3 slots of 5 Mbit/s, 20 MB) took 0.71, 0.64 and 0.59 s before, and 0.72, 0.69 and 0.66 s after, in turn.
That was on a busy host, with lightly optimized builds that also differed in other fixes. The full-size nights and the look-ups have not been timed again.

## What a stand-in is

It is a blob of the catalog, among whose copies those of its file count. So the code that chooses targets, joins, drains and takes from the trash needs no second version.

| Its id | After a restore from an older backup | When its file is removed, and it lies in a trash |
|---|---|---|
| of the kind that any leader deletes, as before | it is lost | it never gets there |
| an ordinary one | it is set aside, and no job can read it | the catalog must keep a record of each for as long as the file lives |
| taken from its content | it is taken back | the id itself says that no file has that content |

We chose the last. The catalog keeps only the ids that it has dropped, to tell a removed file from a forgotten one.

To keep a file's number of copies across a new listing, we first thought of keeping the records of the missing copies. But rights, duplicates and jobs all go by those records.
The number alone is kept, and only for files that list fewer.
