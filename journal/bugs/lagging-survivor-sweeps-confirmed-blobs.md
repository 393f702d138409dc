# A survivor that had lagged deleted confirmed blobs

**How it showed.** Two of three schedulers were replaced by empty ones while the third had been paused. The blobs of an
upload that it had missed were deleted within seconds.

**Cause.** One scheduler that had run all along was taken to prove that the log was whole.

**Fix.** Only a majority proves that. A starting scheduler that finds fewer peers caught up tells them so, and ends the
term (`consensus/src/continuity.rs`). The next leader makes a cold start, so it uses new ids and sets unknown blobs
aside. Old disks and `--presume-lost` are covered in the same way.

**Test.** `a_survivor_that_had_missed_an_upload_sets_its_blobs_aside`,
`when_most_members_start_again_the_next_leader_knows_that_commits_may_be_lost`. The torture test and the checker now
purge after such a restart too, as they did after one of all.

**Attacked.** An independent check paused two of five schedulers during an upload, and replaced the other three with
empty ones. The survivors did not know the data set. After a change of leader, another upload and 45 s, a backup brought
it back whole.

**Cost.** Restarting most schedulers at once costs an election, makes job numbers jump, and leaves the blobs of
interrupted work until a purge.
