# Damage inside a part was published

**How it showed.** An independent test of deliveries zeroed a page of a staged part after a worker had read it back.

**Cause.** Each part was read back as soon as it was written, which may be long before the publication. The client compared only its ends.

**Fix.** The workers read every part again, as the last step before the folder is closed. A reader drops the range from its cache, so that the next check reaches the storage. Reading all on the client would have sent the output through one port.

**Test.** `damage_inside_a_part_that_was_read_back_is_found_before_it_is_published`.

**Cost.** The storage is read twice, side by side, and a delivery makes one more request. The time was not measured.

**Left.** No check finds damage that comes after it.
