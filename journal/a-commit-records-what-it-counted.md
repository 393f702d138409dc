# A commit records what it counted

A job's record described its input at the submission. That stood in for its result, and was wrong for [a file that was set aside](bugs/withdrawal-removes-outputs-without-her.md).
Once an output was removed, its columns were worked out from the table of persons, which [gave extra lines or a refusal](bugs/changes-after-a-removed-output-are-guessed.md). No option here was measured.

## The lanes

The commit takes the lanes of set-aside files out of the record. Whether a file may be set aside is then a comparison of lanes with the job's predecessors.

| Compare with | Why it was or was not taken |
|---|---|
| Every job that ever ran. | A lane that was dropped a year ago would bar that sample's bad files for good. |
| The newest job of anybody. | A colleague's trial between a drop and the night would hide the loss. |
| The outputs whose place the job takes: the user's last, the one that `data:NAME` stands for, and those that the reader of the changes may have. | Taken. |

The price is one more refusal. If a sample has a bad file and another of hers is dropped, the night fails until the bad one is mended or dropped too.

## The columns

| Option | Why it was or was not taken |
|---|---|
| A digest of each column for each delivery, stored as differences. | It was the first plan. A review can tell the difference only while the old members can be read, so each erasure would send the whole cohort to the leader. |
| Record a member when it is appended. | Carves, copies and imports make members too, and an older store would never have records. |
| The review describes the members that the catalog has no record of. | Taken. Members never change, so a job's columns follow from its members, and a night adds only its new ones. |

The catalog so holds each member's labels and an identity of 8 bytes. The first night on an older store sends them all once, at most 16 MiB in one night.
An ordinary output has no members. Its provenance passes to its job when it is removed, until a later delivery replaces it.

The old way of telling a removed output's columns stays, for what version 8 has delivered. So do the tests by which a night passes over an earlier delivery, since old logs are replayed by them.
