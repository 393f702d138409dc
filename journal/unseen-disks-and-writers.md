# Two things that no program can tell

Both were listed as assumptions. An assumption is no fix, so this note shows for each a sound case that looks the same to Sluice. It is an argument, and nothing was measured.

## A disk that was never seen

One machine has `/data/a.bam` on its root disk. Another has the same, and a disk that someone means to mount over `/data` by hand. It has never been mounted while the worker ran, and no
`/etc/fstab`, unit or `--root` names it. It need not even be attached. Every system call answers alike on both, so an adoption that refuses the second refuses the first, and with it every ordinary folder.

Each trace that such a disk can leave is used: an empty folder, an entry in one of those three, or [an earlier sighting](bugs/adoption-skips-an-unmounted-root.md). A user who names her files is told of any that is missing.

## A file that is open on another machine

In one case nobody uses `DIR.previous`. In the other, a program on another machine has opened a file there, and no write of its has reached the server. Version 3 of NFS has no call to open a file, so even
the server cannot tell them apart. Version 4 knows, but gives another client no sure way to ask: a lease is also refused whenever the server has granted no delegation.

| Option | Outcome |
|---|---|
| Take a refused lease for a writer, or delete nothing on a network file system. | Every nightly overwrite there keeps a whole output for good, until the storage is full. |
| Keep the folder for one more overwrite. | The same program can wait for one more. |
| Delete what is unchanged. | Chosen. A write that came before has moved the `ctime`, and the file stays. NFS fails one that comes after, so its program is told. |
