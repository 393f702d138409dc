# An archived file whose copies once differed stopped all jobs for good

An independent review of the rule that differing copies stop jobs found it.

A late copy differed from a file that the store already had, and both were then archived. Every job on the data set was refused, also on a cluster
that version 8 had left so, where nights had only warned.

The only way to choose a version was to adopt the file again, which needs the file.

`sluice data confirm-content NAME FILE` now keeps the counted content. Deleting the copies does not do so by itself, since that says nothing about which one was meant.

`the_owner_of_an_archived_file_whose_copies_differed_can_keep_the_counted_content` shows it.
