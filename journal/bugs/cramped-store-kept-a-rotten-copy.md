# A store that lacked room deleted a sound copy, and kept a rotten one

**How it showed.** An independent test of the stored data found it. One worker's copies had rotted since its last scrub, and the disks filled up. The store was listed with two copies, and was lost with one machine. `admin store-copies 2` did the same.

**Cause.** A range's surplus copy went to the trash as soon as its homes were listed as holders. On a full disk the trash lets it go within seconds.

**Fix.** If the homes have only as many copies as a commit needs, they read them first, as for the third copy of an upload. A move of a store with two copies therefore reads the range on each of its holders.

**Test.** `a_third_copy_is_given_up_only_once_the_other_two_have_been_read`.
