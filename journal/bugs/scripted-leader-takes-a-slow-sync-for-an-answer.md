# The tests' scripted leader took news of a slow sync for an answer

**How it showed.** On a machine with a load of over 150, `a_new_leader_is_told_everything_and_a_restart_keeps_only_blobs` failed with
"a flush was answered by Some(SlowSync(1s))".

**Cause.** The test was wrong, and the worker right. A worker tells its leader when a sync takes over a second. The scripted leader took whatever
came next for the answer to its order, so that many tests of that suite depended on a quiet disk.

**Fix.** The scripted leader passes over the two reports of slow syncs, as it does over heartbeats. Any other report that is not the answer still
fails the test.

**Test.** The suite `scripted` of the worker. None of its tests asks for either report. The lab's tests of sick workers need `SlowSync`. Of `Syncing`,
only the leader's side has a test.

**Attacked.** An independent check found the same mistake in listings, which report their progress after a second. With one read of a folder held
for 1.5 s, `a_listing_has_the_data_files_and_nothing_from_beyond_the_roots` failed with "a listing was answered by Some(Hashed(…))". The scripted
leader now passes over that report too, and the test passes with the same delay.
