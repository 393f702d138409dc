# An unshared folder is called private, and is read

**How it showed.** An independent test of rights found it. A user had a subfolder, and the folder above was unshared from her. The command said that nobody had it, and her jobs went on reading there.

**Cause.** Only the share of that very path was taken away, and the answer looked only at the folders above.

**Fix.** Unsharing takes the folders below too. The command follows links, and names what is still shared above or below.

**Test.** `a_folder_is_unshared_with_those_below_it_also_by_way_of_a_link`.

**Cost.** To leave somebody a subfolder, share it again afterwards.
