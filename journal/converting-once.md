# Converting old formats once

## The problem

Version 7 converted the *types* of versions 3 to 6, and then applied their log entries to the live catalog. An old entry must lead to the state that it led to
when it was written, so each rule that had changed kept its old form beside the new one. The catalog asked `replays(version)` on 41 lines, and a review of the design
counted 43 files outside the migrations that knew of old versions. Version 8 rewrites persons, hashes and deletion. Each of those would have had to keep its predecessor alive.

## The options

| Option | Why, or why not |
|---|---|
| Keep the branches. | The code that version 8 replaces could never be deleted. |
| Have the old program write a last snapshot, and read only that. | No released program has such a command. A crashed cluster, or a scheduler that was behind, has only its log. |
| Freeze version 7's state machine, replay old logs there, and convert the result. | Chosen. It costs a copy of the code, which never changes. |

The copy began with 21,800 lines. We deleted its doc comments, and all that the compiler showed no replay or conversion to reach, which left 11,400. About 1,700 of those are
the former migrations. So the repository has grown by most of that copy, and only the code that people change has shrunk. Rules whose results the conversion drops were kept, since those results feed other rules.

The conversion happens when the first entry of version 8 is applied. Converting at the start would be simpler, but wrong: a scheduler may yet be sent old entries, or lose an uncommitted tail.
For the same reason a snapshot stays in version 7 until then.

A typed conversion would name every field of every stored type, and would need the private fields of the live ones. So the old state becomes a value that describes itself, which is edited by name and read as
the live type. That gives up the compiler's check. In its place, reading fails on a field that is missing or left over, and the test `golden` converts a sample of every stored variant of each old version.

Files, data sets, jobs and stores are converted and packed one at a time. A made-up catalog of 500,000 adopted files, whose snapshot has 97 MB, took 12 s in one run of a little-optimized build on a busy machine,
before the tables of persons were added. The process grew from 1.0 to 2.4 GB, with both catalogs in it.

## What was not recorded

Three known bugs stored "unknown" as "nothing". Each is now an explicit unknown, and what depends on it is refused.

| Fact | What happened | Now |
|---|---|---|
| The link by which a file was adopted | Every job searched the audit log for it. If that had dropped the adoption, a moved link went unnoticed. | The conversion records it if a complete audit log shows one folder. Otherwise jobs are refused until the owner adopts the folders again. `data confirm-links` settles archived files. |
| The `--sexes` of a night of version 5 | A corrected sex was missing from the changes. | `--since` that night is refused, unless its options show that it had none. |
| The options for an old job's readers | They got the whole sample sheet. | They are refused until the owner repeats `share`, whose client makes those options. |

The review proposed to refuse `--since` only if the *new* night has `--sexes`. The leader cannot tell that: a list whose last man was corrected leaves no remark at all. So the old night's options decide.
It also proposed a warning for unknown links, which would have left the wrong answer in place.

Version 7 did not record which of its data sets an earlier release had made. The conversion takes one for its own if version 7 founded the cluster, or if it has a field that version 7 set at creation
and otherwise only by a withdrawal. A data set of version 7 that shows neither, and has several folders, is refused once without need.

## What went wrong

- Git took the frozen copy of the old migrations for a rename, and carried another branch's edits into it. The compiler caught that, since the frozen crate cannot see live types.
- Version 7 knew a withdrawn file without a hash by its copies' paths and times. The conversion at first kept only one name for all copies, which no hashed file has. If only a sheet had
  named that sample, its file came back with the next adoption of its folder, and a job without the sheet counted it. An independent test found that. Each copy's name is now kept.
- The disks of version 7 did not start after unpacking. Its schedulers notice a copied folder, so the tests give `--force-join`.

## Tests that were replaced

| Test | Its successor |
|---|---|
| `so_it_does_if_an_earlier_release_has_not_recorded_the_link` erased the links in a live backup. No such state can arise now. | `the_links_of_a_data_set_from_one_folder_follow_from_the_audit_log`, on a backup of version 5 |
| `so_it_does_if_the_audit_log_has_also_dropped_the_adoption` was expected to fail. | `jobs_are_refused_until_files_with_unknown_links_are_adopted_again` |
| `only_a_copy_outside_all_adopted_folders_has_an_unrecorded_link` tested the search that is gone. | The same two |
| The catalog's unit tests of old logs | They have their names still, in `migrations/src/old_rules.rs`. |
| The two unit tests of which old jobs may have had a sheet | The tests that withdraw from the disks of version 6 |
