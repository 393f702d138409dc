# The repeat of an adopting edit was refused

**How it showed.** `data add --adopt` with its token was refused once a later edit had dropped or replaced the file. The
advice to use a new token would have brought a withdrawn sample back.

**Cause.** What the workers found was compared with the data set's present files.

**Fix.** The edit's receipt has a mark of each file that it adopted, and what is found is compared with those. A file that
has changed on disk is still refused, and one that has been deleted is not missed.

**Test.** `an_adopting_edit_is_repeated_whatever_became_of_its_files_unless_they_have_changed`.

**Attacked.** An independent check dropped the added file, deleted the adopted folder and restored the schedulers from a backup. The repeat of the
edit succeeded, and did not bring the file back.

**Cost.** Eight bytes of metadata for each file. An edit that an earlier build made has no marks, and is judged as before.
