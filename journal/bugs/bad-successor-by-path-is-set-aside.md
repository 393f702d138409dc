# A bad successor that was given by its path was set aside

An independent test of `--set-aside-bad-files` found it.

Monday's job over paths counted `bea.sam`. Tuesday's had a damaged `bea-redone.sam` in its place, and committed without Bea.

A path has no lanes, and the catalog does not have its header. So only a bad file at a path that had been counted was refused.

Before such a job commits without a file, it is now compared with its user's last output over paths that shares a file or a sample with it. It fails if it has a further bad file, and some sample has lost more files than it has gained.
Refusing for any lost file was rejected by argument: a user's unrelated cohorts would refuse each other, and so would a folder that was moved.
The first try did not ask for a further bad file. The simulator showed that one file which stays bad then stops the nights as soon as anybody's file is dropped.

The bad file may be somebody else's, and the job is then refused needlessly until that file is taken out. A job that shares nothing with an output which is still kept has nothing to be compared with, and one that drops a bad file as it gains another has no further one.
An older test, `nor_is_one_that_has_been_overwritten_at_its_path`, demanded that just such a job commits. It now demands the refusal, and the commit once a job has run without the file that went.
The bad file's header would tell in some of those cases, but no message carries it.

`a_bad_successor_that_is_given_by_its_path_is_not_set_aside` shows it.
