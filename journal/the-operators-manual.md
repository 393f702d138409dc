# The operator's manual

**The problem.** The pages for operators had grown like [the user's guide](the-manual.md): each fixed bug had added its corner case. The page on operating
had a table of eight reasons for which a drain may not end, and the guarantees named a test in nearly every line. The changelog told each release's story, and the steps of an upgrade were hard to find in it.

| Part | Words before | After |
|---|---|---|
| Operating, with access | 14,544 | 3,784 |
| Guarantees, limits, command line and HTTP API | 10,350 | 2,960 |
| Internals | 8,581 | none; the lab's README has 868 |
| Changelog | 7,106 | 1,749 |
| Architecture | 6,610 | 3,260 |
| The checker's list of promises | 7,253 | 8,851 |

Those are the words outside code blocks, without the bars of tables.

## The decision

A page keeps what an operator must do, or must know beforehand. What Sluice does by itself gets one sentence. Every assumption of the guarantees stays in the manual, since no error can report one.

| Kind of fact | Example | Now in |
|---|---|---|
| The exact terms of a promise | when a slot passes on; how many workers a restore waits for | [The checker's list](../checker/PROMISES.md), under "Terms" |
| A promise's tests | | The same list, which had nearly all of them already |
| A refusal and its remedy | a scheduler of another history; the options that settle ambiguous input | The error, and `--help` |
| A threshold or a timeout that changes no answer | when a port is called slow | The constant, in `tuning.rs` or its module |
| The reason for a design | catching up, histories, two schedulers with one id | The modules' comments, which already said it |
| The protocol of loans | | [`loan.rs`](../crates/protocol/src/loan.rs). The old page lacked the last fields of the welcome. |
| How to change a message or a stored type | | [`encoding.rs`](../crates/protocol/src/encoding.rs) and [`migrations`](../crates/migrations/src/lib.rs) |
| How a job is planned | | [`plan`](../crates/plan/src/lib.rs), in four paragraphs |
| A benchmark's method and figures | | Its module. The meter's definition is in [the lab's README](../crates/lab/README.md), since the checker is written from it. |
| Each metric's meaning | | Its `HELP` line. The manual lists the names, and a test demands that. |
| The list of every call that deletes a file | | Deleted. It repeated the modules, and nothing kept it true. Its rule is in `CONTRIBUTING.md`. |
| What was new in earlier releases, and renamed items of the Rust client | | Deleted. The manual has the features, and the compiler names the items. |

To find what had gone missing, a script took every option, setting and field from the old pages, and looked for it in the new manual, in `--help` and in the types that the manual links to.
It left only names of tests, of files that a log names, of the lab's options, of other programs' settings, and three values of one field.

## Trying the upgrade

The changelog's steps were run on two clusters of version 7, with uploaded, adopted and trusted files, a sample sheet and a cohort store. The next run read only its new files, and its changes followed from the old job's.
A withdrawal was refused until a job had run with the sheet, so that is now a numbered step and no longer a row in a table of refusals. The old changelog did not say that job numbers jump after this upgrade too.
The new program also restored the old backup, and kept a withdrawal that was made after it.

The old program starts from the old backup too, on workers that the new one has used. But it showed the data set with a withdrawn sample's file again, without copies, so the changelog says that there is no way back.
The steps from versions 3 to 6 were not run again. The tests `old_disks` start from those versions' disks.

## The check of links

[`check_links.py`](../scripts/check_links.py) reads all Markdown files, and looks in every other text file for the names of pages. It takes 3 s of CPU. It found no broken link before the rewrite, and 24 that the
operator's half had broken outside the manual and the README. A general checker of links would not look into source, alerts and settings, and would be one more program to install.
