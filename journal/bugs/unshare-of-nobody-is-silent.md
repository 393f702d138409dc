# `unshare` said nothing of a name that had no share

An independent test of rights gave it `bob,carol`, and a misspelt name. It exited with 0, and the shares stayed.

Any text was taken for a user. A name that no credential can have is now refused. One that had no share gets a warning and is listed in `had_no_share`, since a repeat must still succeed.

`an_analyst_cannot_export_a_folder_that_is_closed_to_her` shows it.
