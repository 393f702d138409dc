# A client's slow storage failed its upload, and the firewall was blamed

**How it showed.** Storage that pauses for 3 s after each 8 MB could not upload a block of 20 MB: "cannot reach the workers".

**Cause.** A client's word that it waits for its disk was dropped, since it could keep a slot for ever with it. So each pause cost the
lease, counted as a failure of the link, and began the block again.

**Fix.** The block [is resumed](a-pause-in-writing-breaks-transfers.md). The client's word still keeps no slot, but such a try is no
failure. After 120 s without a byte the request fails, and names the client's disk.

**Test.** `a_clients_disk_keeps_no_slot_but_is_waited_for_and_blamed_in_the_end`.

**Attacked.** An independent check let the client's disk pause for 5 s after every 4 MB of a block of 20 MB. An upload, in which the leader was
restarted, ended after 56 s. A download to such a disk ended after 27 s with the right bytes.

**Cost.** While it waits, the client takes turns on a worker's port, for which its user is charged.
