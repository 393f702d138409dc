# A restore found only the counts for the reference that was used last

**Found by** a review of how a store keeps a file's last counts.

**How it showed.** After the backup the files were counted again with two references, and the backup's batch was unlinked by an erasure. Nights with the backup's own reference then needed the files.

**Cause.** A lost member got one successor, the newest. The file's other members were forgotten, or never looked for.

**Fix.** Once a file has got a lost history's member, all others that this history made of it are taken in as spares, and a night tries them in turn. That keeps some members that no job needs, until their files leave. The leader goes on looking among the blobs that are set aside until the next purge.

**Test.** `a_backup_gets_the_counts_for_its_own_reference_back_though_another_was_used_last`.
