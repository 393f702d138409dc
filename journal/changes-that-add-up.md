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
