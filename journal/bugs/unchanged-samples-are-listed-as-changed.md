# Samples whose files are the same are listed as changed

**How it showed.** Independent tests of nights found it after a first night with `--adopt` in which a worker without the files had helped, and after an adopted file was uploaded.

**Cause.** A sample's digest took in the random premise of a split that was mapped from sent bytes. And an ordinary output knows an upload by another key than the same adopted file.

**Fix.** Such premises are marked, and left out when changes are counted. A base still goes by them. An upload is also looked up by the key that it would have if it were adopted.

**Test.** `a_sample_has_not_changed_if_her_adopted_file_is_uploaded` and `only_the_premise_of_a_sent_copy_is_left_out`.

**Cost.** None was measured. A file that is uploaded again in blocks of another size, after an ordinary output, still counts as changed.
