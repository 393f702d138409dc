# Changes that add up

Whoever applies every delivered `changes.tsv` in order must have the present cohort. Independent tests showed [five ways](bugs/changes-miss-a-withdrawal.md) in which a sample
that had left was in none. No option here was measured.

## When the earlier job's output is gone

| Option | Why it was or was not taken |
|---|---|
| Keep the store's head until the next night. | Her erasure would wait for a night that may never come. |
| Keep every name of the last delivery in the catalog. | That is 250,000 names for each user and set of options. |
| Always refuse. | It was the first plan. But the guide's own recipe for a withdrawal would then end in a delivery of the whole cohort. |
| Keep that job's members, and the names of those that withdrawals take. | Taken. The members are a few ranges, and the audit log has her name anyway. A file that is merely dropped leaves no names, so that case is refused. |

## When the user may have something later

A delivery cannot be published and recorded in one step. Treating every committed night as perhaps delivered needs no new record, but would trouble those who run a night
only to fill the store. So a delivery of changes is recorded before it begins. The workers keep that as a memo, so that a restored cluster knows what it has lost.

A night that undoes nothing of a later job is right with or without it. One that undoes an unconfirmed delivery lists those samples too. For changes with other options,
only the user knows whether they feed the same reader, so she is asked.

## When the last job is a bad start

Four further bugs had one cause: a job became the start of the next changes although it hid something from a reader of the earlier ones.

| Option | Why it was or was not taken |
|---|---|
| Refuse, and ask for `--since`. | It was the first fix for whole outputs. It also refused a cohort that had only grown, and to allow that would have left the new samples out of every `changes.tsv`. |
| Let `--since OLDER` also list what it undoes. | Its answer would no longer be the difference between the two jobs, and it would need the outputs between them. |
| Count from the earlier changes, and treat the later job like any other that the user may have. | Taken. It needs no new comparison, and one bit in a job's record. |

## No night asks because of a fault

The rule above amended the earlier job's members so that a night also listed what it undid. That worked only within one store, with both outputs kept and the same
remarks. Otherwise the night was refused, and so was every later one, until a person gave `--since`. A killed client and a corrected sex were enough.

| Option | Why it was or was not taken |
|---|---|
| Amend the members in more cases. | A set of members cannot say that a label differs in its remark, or lies in another store. |
| Keep the names that each unconfirmed delivery has listed, and list them again. | It needs no old version. But a whole output and `--since none` list nobody who has left, and the catalog would hold names for every night. |
| Keep each label's digest in the catalog, as a delta for each night. | It would replace all kinds of baseline. But an upgrade cannot read the ledgers, so the old kinds would have to stay beside it. |
| Give the review every cohort that the reader may have, and list whoever differs from any. | Taken. Applying changes sets a label to what it was in that job, so whatever the reader has applied, each label is as in one of those cohorts. |

The rule is twenty lines in `mapreduce/src/cohort/changes.rs`. Its test plays all 6,561 histories of two labels over four nights, with each choice of applied deliveries.
It also covers changes with other options and whole outputs, so those no longer ask either. The first night with new options still does, since the reader's cells would then mix two sets of
filters. But the answer is now remembered, so that a client which is killed during that night does not make the next one ask again.

A baseline whose output was removed or lost had to be made whole too. The table of persons has the names of a file that is still there, and the names of a dropped file are now noted as those of a withdrawn
one were. **A wrong guess** was that a header gives a file's columns. Reads without a group get a column under the file's own name, and only reading shows whether there are any. So such a night
also withdraws that name, which is harmless to a reader who lacks it. A pooled job's column is in no table at all, and counts as changed.

At first every delivery with other options was a baseline, but the catalog remembers only the last one's version. An independent test removed an older output, and every later night was refused.
A delivery is now left out once later changes with its own options have settled, since whoever applies those has exactly their cohort.
The opposite mistake was there too: a whole output made the catalog forget the unconfirmed changes before it, from which the next night counts.

What still asks is a removed output that was no version, or whose sheet is not on record, after a file has left. No fault leads there by itself.

## A switch of pooling

The plain model found a wrong list with seed 7610003. Once an output is removed, the catalog tells its columns from the table of persons. It does not know which jobs pool, so it took the earlier job to have the present one's columns.
After a switch to `--pooled` the earlier samples were not listed as withdrawn, and after a switch back the pool was not. With an unchanged data set the list was empty, in version 7 too.

The first fix (66bd9012) let a removed output serve as a start only if it had the same options or the same store. A review of it found two faults. It refused sound nights beside a second job with other read filters.
And with all outputs kept, a night still passed over pooled changes between two unpooled ones, since their files and sheets were equal.

Now a job's record says that it pools (`NamedBy::Pool`), and two jobs that differ in that never label a file alike. The changes across a switch come from the earlier output, and the night asks for `--since` if that is removed.
Version 7 did not record it, so its removed outputs serve only with the same options or the same store. A second review found that a night still took one of its pooled jobs for the equal of a new unpooled one; across revisions only equal options now count for that.
The price falls on a user who has both pooled and unpooled changes of one data set delivered: each list must make up for the other's.
