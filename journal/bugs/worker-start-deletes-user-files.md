# A worker's first start deleted its user's files

**How it showed.** `sluice worker --dir /local` emptied `/local/scratch` and `/local/kept`, also through a link, before
it reached a scheduler.

**Cause.** Any folder without a cluster's mark was taken, and all that lay in those two was removed.

**Fix.** A worker marks its folder before it writes anything else there. It refuses an unmarked one in which a name that
it uses is a link or has content, and names the file. In a marked folder, which an earlier build may have taken over, it
removes only the names that a worker gives.

**Test.** `a_folder_with_someones_files_is_refused_untouched` in `store`;
`a_worker_removes_only_its_own_files_from_a_folder_that_it_has`.

**Attacked.** An independent check started a worker, through a link, on 17 folders with a user's file: hidden, under
names that workers give, in each of their subfolders, and as a hard or symbolic link called `lock` or `cache`. It
refused 16. It started in the one that held only a file called `format-1`. No file was changed.

**Cost.** One sync at the first start.
