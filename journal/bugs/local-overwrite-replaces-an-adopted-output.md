# Without a cluster, `--overwrite` replaced an adopted output

**How it showed.** An earlier output was adopted as a data set. A run without a cluster then replaced the only copy of its files, with status 0. So did a run on another cluster.

**Cause.** Only the leader knew of the adoption, and such a command does not ask it.

**Fix.** The command that adopts leaves a note in each folder in which it has adopted files that Sluice delivered: an empty, hidden file that names the cluster and the data set.
`--overwrite` looks for notes before the work and just before the exchange, and refuses unless the note is of the cluster whose leader it has asked. `data rm` removes the notes.
An extended attribute would not do, since some network file systems have none, and setting one on a file moves the `ctime` by which workers know that it is untouched.

**Test.** `overwrite_spares_an_adopted_output_without_asking_its_cluster`.

**Cost.** An adoption and a removal each ask for the data set's files once more, and a lazy adoption lists its folder on the client. An adopted output gains a hidden file.
A note outlasts `data drop`, `data add --replace`, a removal from a machine that lacks the folder, and the cluster itself, and it is copied with the folder. A run without that cluster is then refused, and names the file to remove.

**Left.** There is no note if the adopting user may not write in the folder. No fix is possible there: neither she nor a worker,
which may write only where she could, can change the folder, and a command without a cluster sees nothing else. Nor is there a note if her machine lacks the folder, if her command ends before it has the answer
and is not repeated, or if the adoption was made through the HTTP API or by an earlier build. A lazy adoption of a relative path leaves none until `run` has seen its job end, and with `submit` or `data adopt --lazy`
[only if the workers list it in time](relative-lazy-adoption-leaves-no-note.md).

An independent attempt to break the fix found that [a lazy adoption often left no note](lazy-adoption-leaves-no-note.md), which is fixed. A note is neither adopted nor counted as input.
It also looked into one failure of `overwrite_spares_an_earlier_output_that_is_input_or_adopted`, in which `submit` printed nothing. That did not recur in 240 runs at loads of up to 290. The machine's disk had been full for a minute
on that day, and the tests collect a command's output in files: with those on a full disk, `submit` leaves both empty. This is the likely cause, but it is not proved. Such a failure now shows the exit status.

**Later.** [One rule](../overwrite-keeps-the-old-folder.md) has dealt with what was left, and the known issue is gone.
