# A withdrawal by version 6 has sound jobs refused

**Found by** a review of [an earlier fix](withdrawn-persons-reads-replace-a-relatives-after-a-swap.md).

**How it showed.** Version 6 had withdrawn a person from a shared file whose header was right. After the upgrade, every job without a sheet was refused if the data set had had one, or only options of over 8 kB. Repeating the withdrawal did not help if her line was gone from the sheet.

**Cause.** The leader can read neither a sheet nor attached options, so it refused wherever one might have corrected a swap. A repeat recorded lines only if one of them was hers.

**Fix.** A client that is refused so reads the options of the data set's outputs and stores, and submits again with the lines that it has found. The workers compare those with the header. Only the owner or an operator is believed that there was no sheet.
A repeat records the others' lines if hers are gone. A job then fails only if they give to another a group that the header calls hers.

**Test.** `right_headers_need_no_sheet_after_a_withdrawal_by_version_6` and `a_repeat_of_a_withdrawal_by_version_6_serves_readers_even_if_her_line_is_gone`.

**Cost.** Until the withdrawal is repeated, each such submission lists the data set and reads the old options.

**Still open.** A reader with whom no output is shared cannot look, and is refused until the owner repeats the withdrawal. To show him the sheet would give him names that were not shared. `a_reader_needs_no_repeat_of_a_withdrawal_by_version_6` is expected to fail.
The owner is refused too if only a store has a small sheet, or if the lines that are left name no read group of that file.
