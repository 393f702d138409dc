# Stand-ins for adopted files

**Problem.** Adopted files were never repaired. With 2,000 files on random pairs of 400 machines and four machines down, both holders of some file are down on 14% of nights (by arithmetic), and the night then fails.
One machine's files are 300 GB at that size, which 24 idle slots of 1 Gbit/s carry in 100 s.

| Option | Why not |
|---|---|
| Turn the file into an upload, by an edit. | An upload's pileups have other keys, and an edit changes the data set: tokens would be refused, and the cohort store would count the sample as changed. |
| Write a plain copy under another worker's root. | Sluice never writes among a user's input, and roots may be read-only. |
| Blocks with margins, beside the adopted copies. | The leader knows no block's hash, so no receiver could check one against the catalog. One machine would add 2,400 entries. |
| One blob for the whole file, in a table beside the data sets. | One transfer may last for minutes. Each open reads the hashes of all chunks, 0.05% of the file. |

**Choice.** The last. A blob's hash is computed like a file's, so the receiver checks the very hash that the catalog has, and so does each later read. No `DataFile` changes, so neither does any key.
A job takes the blob's holders for further proved copies. The long transfer gives way as one does that a disk holds up: it is suspended, and goes on from its place.

**Whose it is.** By its hash alone, a stand-in would have served anybody who had once adopted equal bytes. So it is tied to one copy's worker and path, and rights follow that copy.

**When it goes.** "When the holder is back" is too early, since a replaced machine comes back empty. It goes when the holder has looked and found its copy. Its id is of the kind that any leader deletes
if the catalog lacks it. That makes erasure hold for workers that were down and across restores, at the price that a restore deletes a newer stand-in even if it is the last copy.

**Ten seconds,** where minutes were first proposed. A needless copy takes only idle slots, and a worker's restart is shorter.

**The leader's time.** A flag is set when a worker leaves, when a copy is found unsound and at the start of a term. It is cleared by the first review that finds no file short and no stand-in. While it is clear, nothing is looked at.
While it is set, a review judges each distinct list of holders once, and looks only at the files of the lists that may be too short and at those with stand-ins. Reviews are 50 µs apart for each of those.

**Room.** A worker tells of its room every two seconds. Going by that alone, a small disk was sent eleven files where seven were half of its room. So a worker's room does not grow for ten seconds after a copy to it begins.

**A holder that was down at the adoption.** A file that was adopted by name then had one recorded copy. Its stand-in went when that holder returned, though the catalog never learnt of the second copy. Keeping the stand-in
for good would have cost a third copy of the file. A lazy adoption asks late workers, but only until the next edit, and a copy that differs would then fail jobs. So the adoption leaves a search in the catalog,
with hashes of the names. Each absent worker answers it when it is back, and only a copy with the file's present hash is taken.

**Not measured.** The copying at full size.
