# A file that two workers of one machine saw got no second copy

**How it showed.** An independent test of the stored data found it. It was adopted with `--copies 2`, was listed with one copy for good, and was lost with that machine. So was one with two copies in one rack.

**Cause.** A file was short only if it had fewer *workers* than its declared copies. Machines and racks were looked at only after that.

**Fix.** A file with two declared copies is short whenever its holders [count](../which-copies-count.md) for fewer. One whose copies were only listed still gets a stand-in only when it loses one of those, or a machine with two workers would have all of its files copied unasked.

**Test.** `two_declared_copies_on_one_machine_get_a_stand_in_and_two_listed_ones_do_not` and `two_declared_copies_in_one_rack_get_a_stand_in`.
The simulator's judge had the same mistake, and called such a stand-in a leftover. It now goes by machines and racks too.
