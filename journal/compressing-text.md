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

**What is not compressed** is decided by the data. The first 64 kB of a part are tried, and unless they shrink by an
eighth nothing more is done. That leaves out the parts of `variants` and random sort keys, at the cost of one try of
some tens of microseconds.

**Fast ports.** Above 1.6 Gbit/s a port carries the plain part faster than a thread codes it, so nothing is compressed.
