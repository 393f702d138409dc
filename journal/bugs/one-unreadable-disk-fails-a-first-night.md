# One unreadable disk failed a first night

**How it showed.** An independent tester of the core gave one worker of three an I/O error in its listing. The first night failed at once, although the others
had every named file. With that worker dead, it committed.

**Cause.** A listing's error was only a text, so the leader took a fault of the storage for a refusal.

**Fix.** The worker tells them apart by the error's number. After a fault it reports itself as it does without its mount, and lists no file. So it is waited for, or named under
`--allow-absent`, or does not matter if others have the named files. A lack of permission, a loop of links, a socket and a path that is too long are still refused at once.
A fault on the way to a shared folder no longer passes for "not shared", nor one in opening a folder with an index's name for an index.
Nor does a fault in resolving a `--root` itself pass for "outside this worker's roots". While it lasts, a path that really is outside is waited for too.

**Test.** `input::a_worker_whose_storage_fails_in_a_listing_is_absent_like_one_without_the_mount`, in the worker's scripted suite. The refusals are in
`a_listing_has_the_data_files_and_nothing_from_beyond_the_roots`.

**Attack.** Another independent tester injected EIO, EMFILE and ESTALE into listings of every kind, and the worker was always waited for or named. Two things had become worse, and are mended.
A repeated adoption blamed its token (`an_adoption_can_be_repeated_while_a_holders_storage_is_away`), and a file that shrank made its worker absent
(`a_file_that_shrinks_while_it_is_hashed_does_not_make_its_worker_absent`). A fault at an index file also makes its worker absent, since a folder may have such a name.

**Cost.** A first night that needs a worker whose disk stays bad now fails after `--input-timeout`, and only the leader's log has the error.
