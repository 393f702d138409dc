# Six ways in which an adopted file stayed at one copy

**Found by** an independent test of adoption during outages.

**How it showed.** Each time a file ended at one copy, with no warning, and jobs failed once its holder was lost.

| When | Cause | Fix |
|---|---|---|
| Its other holder had never joined. | A search knew only the roster's names. | It counts the vacancies, and asks so many newcomers. A lazy adoption stays open for them. |
| It was adopted with `--shared` while one worker was up. | Only named files were sought. | These are too, on a few workers, since each hashes them. |
| Another file had equal content. | The copy might have been that file's. | It is left out only if it has that file's inode, or if over 64 files are equal. |
| Its dead holder was forgotten before it had answered. | The stand-in was wanted only while a worker was missing. | Forgetting records that the file should have two copies. |
| Over 256 commands added files during one outage. | The oldest searches were given up. | Searches of the same places are joined. The files of one that is given up keep their stand-ins. |
| It was adopted again with `--trust-copies`. | It lost its hash, and so its stand-in. | That is refused while it is short of copies. |

**Test.** `missed_copies.rs` in the end-to-end suite, and `many_small_adoptions_during_one_outage_are_all_sought`.

**Cost.** A file that never had a second copy may keep a stand-in until it is dropped and added again.
