# Recording whose the reads are

## The problem

The catalog knew a file's header, and nothing of the sample sheet that overruled it. A withdrawal therefore had the client work out who was who, from
whichever outputs were left. [Whose a file is](whose-a-file-is.md) tells how that grew: witnesses, disputes between jobs, the lines of old sheets, traces of former
files, and a guess by name for a restored file without a hash.

A review of the design traced six known issues to that inference, and showed two bugs with scripts:

- A restore dropped another person's file, which had the name and the header of a withdrawn one.
- A withdrawal was refused after a recount, on a data set that had never had a sheet.

## The decision

Each data set has a table (`catalog/src/persons/`). A *lane* is one read group of one file's content, or the rest of that file, and it belongs to a person.
Each job records the lanes that it reads, as ranges. A withdrawal is a set of lanes, and an output holds the person if the sets meet. The table is a type of its own, and needs no leader.

[Samples, not files](samples-not-files.md) had rejected such a table, since every scheduler would hold every name. They already did, in the headers.

| Question | Chosen | Rejected |
|---|---|---|
| Who applies a sheet? | The catalog, when the submission is applied. The whole sheet is logged, so a night's entry grows with the old files. | Logging only the lines that do not repeat the table: an edit that is already proposed could replace a file whose line was left out. The client, from pages of the table. An edit could come between the pages and the submission, and a reader's client could misstate what its job reads. |
| What is a rename? | All of a person's reads get one name that nobody else has. It changes nothing in the table. | Recording later names. A script that pools cases and controls would then join people. |
| A name that is somebody's, and also in another file's header | It means the recorded person. That is what a sheet which undoes a swap is for, and it worked so before. | Asking each time. |
| A line for a whole shared file | It passes over a withdrawn person who has no line, so a sheet can lose those lines. | Letting it take all groups, which would count them again. |
| A relabel of withdrawn reads | It is refused until their person is readmitted. | Moving them. A sheet of pseudonyms would bring a withdrawn person back. |
| A relabel onto a withdrawn person | The reads are left out at once, and the file stays until the withdrawal is repeated. | Dropping it. A relabel should delete nothing. |
| A relabel that a restore has lost | The workers remember that there was one, and all files are in doubt until the next sheet. | Remembering its lines, which have names and no bound. |
| Where a map learns of withheld groups | In the job's rules, which list only the files whose headers do not tell all. | In each task. The review of a store needs it too, for files that no task reads. |

Some files come without a header, as in a lazy adoption, and old releases kept only the samples' names. Such a file has coarse lanes. When more is known they get new numbers,
and each remembers the numbers that it came from, so older jobs and blobs still meet it.

## What failed

- **A replacement has the old file's fault.** A shared file with a swapped header is realigned, and so has new content and new lanes. By its header, the withdrawn person's reads were another's again.
  An old test showed it. A new file with the same read groups, or the same name, now needs a line for that group. That is the one place where a name or a header is still compared. It can only refuse a job.
- **A memo was taken for a repeat.** The first version skipped a memo that equalled the last one. The model test made a data set anew, withdrew the same person again, and restored a backup between the two.
  A change of the table now always makes a memo.
- **Reads that may not exist.** Nearly every file has a lane for reads without a group, and nearly all of those are empty. The model test showed an output that was removed for having read only such a lane. It is now judged by its own list of samples.
- **A recall took too much.** Since a memo said that a file had been dropped, all of its groups went to the one person whose withdrawal was made again. It now takes only the groups that it lists.
- **A subset of a lazy adoption** is accepted before any header is known. Its lanes are worked out again when it ends.
- **The leader's index of kept pileups** followed only the files that an edit lists. A withdrawal now works its marks out when it is applied, and the second one from a shared file stopped the leader.

A review then ran the same commands on this program and on version 7, and found these.

- **A sheet could divide a sample unnoticed,** by leaving a read group to its header, or by a line for the reads without a group. The withdrawal of one part then dropped the other's file. Every column of a named file is now compared with the table.
- **A file that left before the first sheet** kept its header's name. A withdrawal by that name took only this file and asked nothing, and one by the new name missed its outputs and its pileups.
  It now follows a mere rename. After a swap nobody can tell whose it was, so its outputs are reported.
- **An exome's nights** have `--regions`, so their sheet was a trial for ever, and every withdrawal was refused. A job that delivers changes is now no trial. Recording every sheet was rejected, since a draft is often tried on a region.
- **After an upgrade,** a withdrawal from a shared file was refused for sums that did not exist, if the sheet named read groups. A night that gives each person a column proves that the store has them apart.

## What it costs

A job with a sheet, or with chosen samples, has the leader go over all files once or twice, as a withdrawal does. Any other night touches only its new files.
The table of 500,000 files of one read group each took 127 MB when encoded. Its times at that size were not measured in an optimized build.
After an upgrade, a data set that may have had a sheet needs one night with it, or one relabel, before a withdrawal.

## Tests that were replaced

Each of these pinned a refusal that the table makes needless. Its successor demands the right answer instead.

| Before | Now |
|---|---|
| `jobs_that_disagree_on_her_files_stop_a_withdrawal_until_one_is_chosen` | `a_later_job_with_other_names_changes_nobodys_files`, and `a_growing_sheet_is_recorded_and_one_that_swaps_two_people_is_refused_until_a_relabel` for the stale sheet |
| `a_job_without_her_lines_fails_only_if_the_header_gives_her_reads_to_another` | `no_job_needs_her_lines_and_only_one_that_would_use_her_name_fails` |
| `an_old_job_that_counted_mates_once_cannot_tell_whose_the_files_are` and `a_job_over_some_regions_may_have_had_a_sheet_before_the_upgrade_too`, which forged old jobs on a live cluster | `a_job_from_before_the_upgrade_may_have_had_a_sheet_until_that_is_settled`, on the disks of version 6 |
| `her_file_is_marked_in_a_restored_data_set_that_calls_it_otherwise` | `her_file_is_dropped_from_a_restored_data_set_that_calls_it_otherwise` |

These accepted jobs on what version 6 had not recorded, which is how a withdrawn person came to be counted. Such a job is now refused until the owner has said whose the reads are.

| Before | Now |
|---|---|
| `right_headers_need_no_sheet_after_a_withdrawal_by_version_6`, `a_repeat_of_a_withdrawal_by_version_6_serves_readers_even_if_her_line_is_gone`, and the expected failure `a_reader_needs_no_repeat_of_a_withdrawal_by_version_6` | `right_headers_need_no_sheet_once_the_owner_has_said_so_after_a_withdrawal_by_version_6` |
| `large_options_of_version_6_that_only_a_store_has_are_no_sheet` | `large_options_of_version_6_that_only_a_store_has_may_be_a_sheet` |

Three tests of `whose_files.rs` and `shared_files.rs` keep their names and have one more step. `a_sheet_of_version_6_holds_for_a_file_that_was_replaced_before_her_withdrawal` and
`a_sheet_of_version_6_that_undid_a_swap_is_not_overruled_by_a_job_without_one` first relabel, since the old sheet is not on record. `a_file_is_dropped_if_the_sheet_gives_her_all_of_its_read_groups` confirms a joined name.

The model's nights now demand that the outputs which hold a person are exactly those with that person's reads. In the checker's nights, the owner answers a refused sheet with a relabel.
