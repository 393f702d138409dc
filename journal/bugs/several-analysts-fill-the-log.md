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

**Several analysts could then keep another's jobs out,** which breaks L13. Six who added a megabyte at a time shut out one who had 30 MB, and a few with
the largest requests shut out everyone, since a request was not judged by its own size. Now it is. And the 64 MiB that had been left for one request too many are a
reserve, which only jobs may use, and only while a user's jobs and outputs take at most 4 MiB. Her data sets do not count towards that.
The tests are `several_analysts_together_cannot_shut_out_one_who_has_a_large_cohort` and `thirty_analysts_with_the_largest_requests_cannot_shut_out_a_small_job`.

About twenty could still fill that reserve. So an independent check divided it into steps: half for those who take up to 4 MiB, a quarter more up to 512 KiB, and the last quarter
up to 32 KiB. By arithmetic, it takes 8, 40 and about 550 analysts to shut those out, besides the few who fill the rest; the first number had been 16. With seventy, a job on one file is
accepted and one of 400 kB is not, so `no_number_of_analysts_can_shut_out_a_small_job` is still expected to fail. No rule
of admission can end that. The room is finite and the leader does not know how many credentials there are. Each newcomer's small job must be accepted, and may not be
thrown away, so enough newcomers fill any room. An analyst with more than 4 MiB of outputs must remove some to use the reserve, and there is none for new data sets.

A second reader took the steps for a trade that is worth it. They protect jobs under 512 KiB from more analysts than before, and those between that and 4 MiB from fewer. The passing test now has the
workload that had been expected to fail, with greedier analysts, so it is stricter. No test covers the range that lost.

An independent attempt to break the fix had an operator take all the room while an analyst's adoption waited for its listing. The adoption
failed with the reason, both could still remove data sets, and she was served again 10 s later
(`an_adoption_adds_no_files_once_the_room_has_gone_and_a_removal_brings_it_back`).
