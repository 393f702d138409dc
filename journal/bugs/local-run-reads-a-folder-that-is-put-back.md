# A job without a cluster counted a mixture if its input folder was replaced and put back

**How it showed.** An independent tester found it while attacking a related fix. A link `current` was switched to another folder during the maps, and then back.
The job ended with status 0, and had read two files of one folder and four of the other.

**Cause.** Each task opens its file by the path. The files were checked only before and after the job, and renaming a folder or a link moves no time of theirs.

**Fix.** A task fails the job unless the file that it has opened has the inode and the times that the job noted at its start. The same tester then showed a switch between the
listing and that start, which was undone during the reduce. So the job also fails unless it has read the very inodes that were listed.

**Test.** `a_file_that_is_replaced_is_not_read_even_if_it_is_put_back_in_time`, and `a_local_job_that_opens_another_folder_than_it_listed_fails_though_that_is_put_back`.

**Attack.** Another independent tester made about 50 local runs on overlays, tmpfs, bind mounts, links and S3 input, and all matched the last release.

**Cost.** One `fstat` for each task.
