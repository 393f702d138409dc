# `--overwrite` keeps the old folder

## The problem

`--overwrite` deleted the old output in the moment in which it published the new one. So it had to know just then who wrote to those
files and who read them. It took leases, searched `/proc` for writers, compared inputs on FUSE byte by byte, read the old output four
times, and could undo its exchange. Five ways to lose data were still known, with a failing test or by a reading of the code: a writer
outside the container, an adoption that left no note, an input seen through a mount that shows other bytes, an I/O error taken for
absence, and a late write on an S3 store without conditions.

## The options

| option | verdict |
|---|---|
| A guard for each case | No program can see a writer on another machine. Given up. |
| Rename the old folder, and never delete it | Safe, but a nightly job fills its quota. Not built. |
| Delete it after some days | Nothing runs then, and time says nothing about who uses it. Not built. |
| **Keep one, and let the next overwrite delete what it can prove to be spent** | Chosen. A late write shows in the file by then, and a mistake can be undone until the next run. It costs the room of one more output. |

## What proves that a file is spent

**That an overwrite of this `DIR` put it there.** A mark is not enough, since `cp -a out out.previous` copies the marks. Nor is the
folder's inode, which a file system may give to the very next folder. So the overwrite leaves a receipt that lists each file's name
and `ctime`, which no copy has.

**That it is unchanged, without reading it.** The obvious place for a file's `ctime` is its mark, but setting the attribute moves
that time. A list in the output would add a hidden file to every folder, and one attribute has no room for thousands of lines. The
folder's attribute therefore holds only the range of its files' `ctime`s, and is set once the file system's clock has passed the
range. A touched or `chmod`ed file leaves the range, so up to 64 MiB are still compared by their bytes. An output of that size needs
no range, and so never waits for a coarse clock.

For the third overwrite of a 200 MB `sort` output in twelve parts, without a cluster, `strace` counted these reads of the old and
the new outputs:

| | bytes read |
|---|---|
| before | 1,000 MB |
| after | 263 MB, of which 200 MB make the new output's marks |

A file of over 64 MiB is not read for its mark either. The price is that a large file which was only touched, or which an earlier
release delivered, is kept until its owner removes it.

**That nothing names it.** The check is the one that refuses an input at `DIR`, made for `DIR.previous`. A folder that is in use must
not even be renamed, since a data set would lose its paths. It stays, and the newly replaced one takes a spare name. The same spare
names make a crash harmless: the old folder never passes through the hidden one, whose `README` could go.

## A wrong guess

Keeping the old folder seemed to close the case of the adoption without a note. It only puts the loss off by one overwrite. So the
note had to become dependable too. The owner of a read-only folder opens it for that moment. A colleague's closed output is refused
unless the user allows it. The note of a relative path waits in the user's state folder until the workers have listed it.

A command that asks no cluster still cannot know of an adoption that left nothing which it can read, as when the adopter's machine
does not mount the folder. To that data set it is an owner who removes her own files. And a program that holds a file open through
two overwrites, and first writes after the second, writes to a deleted file, as it would after `rm`.

## S3

A prefix cannot be renamed, and a copy would not save a write that comes after it. Only the store can guard that moment. So before
anything is replaced, a hidden object is written. If it gets a version, the bucket keeps what is overwritten. Otherwise two
completions and one deletion are sent with false conditions, and the store must refuse all three. Asking for the bucket's versioning
would need a further right, and would not show that the store does what it says. A store that heeds conditions for some keys and not
for others would pass.

A store that answers a conditional deletion with 501 used to fail even a first delivery, when the claim was given up. The object is
now looked at and then deleted, and a claim that cannot be removed from a whole output is only a warning.

## `cluster down`

Making `down` only stop the nodes would have broken every script that clears up with it. It still deletes, but outside the nodes' own
folders it goes by content and not by name: a credential must have a serial number that the authority recorded, and settings must
name their node's folder. A user's file under a blob's name inside a worker's folder is the worker's, as in any storage system.
