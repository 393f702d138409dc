# Several analysts together filled the log

**How it showed.** In a test, five analysts stored 1,320 MB of metadata. A scheduler that has to catch up can be sent only 1 GiB.

**Cause.** Each analyst had a quota, but their sum had none. And an adoption was judged when it began, before anyone knew its files.

**Fix.** All metadata may take 640 MiB, as encoded, which leaves room for one more request and for the entries since the snapshot. An analyst
who has more than is left of that may add none. So each greedy one gets at most half of the rest, and one who has little is still served.
An adoption asks again before it adds files. The leader measures the metadata at its first such request, and then adds the size of all
that it proposes. It measures again only if that bound passes 384 MiB, and at most every 10 s.

**Test.** `several_analysts_together_cannot_fill_the_log_or_shut_out_one_who_has_little`.

**Cost.** Below 384 MiB nobody is refused. By arithmetic, a data set of 60 TB in blocks of 256 MiB and its job count for 22 MB.
A measurement stops the leader for as long as it takes to go through the metadata, which was not timed.

**Left.** Operators are not refused. Neither are a job's end, an upload that has begun, and the further copies of a sealed adoption.

Several analysts can still keep another's jobs out until somebody removes data sets, which breaks L13. Six who add a megabyte at a time shut out
one who has 30 MB (`several_analysts_together_cannot_shut_out_one_who_has_a_large_cohort`, which is expected to fail). By reading, about three
with the largest requests shut out everyone, since a request is not judged by its own size. No fix was tried. Judging that size would raise the number,
but the room is finite and credentials are not, so only a share for each credential, fixed when it is issued, would end it.

An independent attempt to break the fix had an operator take all the room while an analyst's adoption waited for its listing. The adoption
failed with the reason, both could still remove data sets, and she was served again 10 s later
(`an_adoption_adds_no_files_once_the_room_has_gone_and_a_removal_brings_it_back`).
