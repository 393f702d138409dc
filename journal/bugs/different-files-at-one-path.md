# Different files at one path were mixed

**How it showed.** An independent check gave the machines different files with one path, length and time of writing. The job counted
70% of one and 30% of the other, with status 0. A first fix compared a sample of each file, and files of 16 MB that differed only
between its pieces were still mixed.

**Cause.** Nothing but the length and that time was compared between machines, and then nothing but the sample.

**Fix.** Every run of a shared file carries a witness (`worker/src/witness.rs`). Its *view* is a hash of the file's inode, length and times,
and of a name for its file system: the kind and the source of a network file system, or else the kernel's boot id and the device. So equal inode
numbers on two machines' own disks are never one view. Runs of one view need nothing more, and nothing more is read.

When the leader meets two views of a file (`coordinator/src/job/input/witnesses.rs`), it begins that file again, and from then on has
workers hash all of each file that they map a part of. It takes a run only if its view or its hash is that of the file's first, and fails
the job if two hashes differ. A worker hashes each view once, and kept runs keep the hash. This also covers storage behind the switch, and
a whole file that is mapped again on another machine, for which no sample was taken.

Hashing only what each split has read would not do: it shows nothing unless some machine reads all of its own copy as well.

**Test.** `own_copies::large_files_that_differ_in_one_word_of_each_split_are_not_mixed` counted 11 of 15 words without the fix. The
other tests of `own_copies` cover small files, equal copies and kept pileups.

**Cost.** Where machines have copies of their own, or mount one file system under different names, each worker reads all of every file that
it maps a part of. One such machine brings that on all workers of the job, and what was mapped before it was noticed may be mapped again.
Version 5 has four more fields. A true shared file system is read less than with the sample: the small second night of the tests, with 34 MB of input, read 5.9 MB in place of 14.4 MB.

**Left.** The client's file was not read, which [has since been fixed](no-worker-has-the-clients-file.md). The name of a network
file system was tested on tables of mounts, and not on a real server.

An independent attempt to break the fix found that files which are mapped whole were [still mixed](whole-files-of-two-versions.md). By reading, it found that
cloned disks have different views, since their kernels' boot ids differ, and that a kept run with the earlier sample cannot be decoded, and so is mapped again.
