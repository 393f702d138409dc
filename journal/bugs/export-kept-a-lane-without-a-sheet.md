# An export kept counting a withdrawn person's lane that it had got without a sheet

**Found by** a review of the fix for withdrawn names.

**How it showed.** A lane was added to an export under the name in its header. Its person was then withdrawn from the data set under her sheet's name, and the lane stayed counted.

**Cause.** A carried withdrawal looked only for the withdrawn name. Her other names stopped only lanes that came afterwards.

**Fix.** A lane that no sheet has named, and whose header has one of her other names, objects to the withdrawal. The command is refused until a relabel says whose it is, and the data set goes on naming that export.

**Test.** `a_withdrawal_leaves_no_lane_counted_that_an_export_has_got_without_its_sheet`.
