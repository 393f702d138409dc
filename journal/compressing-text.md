# Compressing text

**The problem.** Segments have always been compressed, block by block. Parts were copied as their job wrote them, and
for a word count that is most of what crosses the switch: 47 MB of 54 in `bench skew --keys words`. A part cannot
simply be stored compressed, because a later job reads it from any offset.

**First try: compress in the transfer** (commit `7489cb6`, since removed). The sender coded each chunk of any item that
might be text, and the receiver told the leader afterwards how many bytes had crossed. That covered uploads, downloads
and remote reads too. But a transfer then holds its slot while the plain bytes are read and coded. With the lab's disks the
copies kept the switch under half full, and by arithmetic the same holds at 1 Gbit/s: a thread codes about 200 MB/s,
which is 40 to 70 MB/s on the wire. The leader also planned with lengths that were wrong by a factor of up to twelve.

**The choice: compress when the part is made.** The reducer writes a zstd stream beside the part, into the job's folder,
and reports its length. The first copy is sent from that file, and the receiver stores the plain part and checks its hash
as before. All reducers do this work at once, outside the slots. If the file is missing or damaged, the part goes as it is.

Seconds until the commit, in one run of seed 1 each on a busy machine. The first two columns of `words` also differ by the mending of its bounds.

| `bench skew --keys` | the copy, plain and compressed | plain | in the transfer | when made |
|---|---|---|---|---|
| `words` | 47.0 and 3.9 MB | 183 | 17.0 | 13.1 |
| `kmers` | 21.1 and 5.1 MB | 15.6 | 14.2 | 11.8 |
| `lists` | 59.5 and 25.9 MB | | 12.2 | 12.1 |

**What is not compressed** is decided by the data. The first 64 kB of a part are tried, and unless they shrink by an
eighth nothing more is done. That leaves out the parts of `variants`, which are dense already, at the cost of one try.

**Fast ports.** Above 1.6 Gbit/s a port carries the plain part faster than a thread codes it, so nothing is compressed.
Just below that rate `lists` took 9.2 to 10.3 s of processor time in all, and just above it 10.2 to 11.1 s (three seeds on a quiet machine), so
the coding costs no more than the bytes that it saves. It also ended in 4.5 s against 12, but only because the lab throttles every read of a part,
where a real machine has a new one in its page cache.
