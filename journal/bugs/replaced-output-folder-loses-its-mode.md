# An output folder lost its private mode and its group

**How it showed.** In an independent check an empty `-o` folder of mode 700 or 2770, or an earlier output of mode 700, came back as 755 with the client's group. Private rows became readable.

**Cause.** An output is made in a new folder, which is renamed over the old one. Nothing was taken over from that.

**Fix.** Before it is synced and published, the new folder gets the old one's group, POSIX access lists and mode. If the old one handed its group down, the files get that too. If the analyst may not give it that group, her own
group and the others get only what both the old group and the others had. A folder of another user opens the output no further than her umask does.

**Test.** `a_folder_that_is_replaced_keeps_its_mode_and_its_group` and `a_folder_that_is_replaced_keeps_its_access_list` fail without the fix. The two narrower cases were only tried by hand.

**Cost.** None that is known.

**Left.** The files have the analyst's umask, as promised, whatever modes the earlier files had, and they take nothing from the folder's default access list. The access lists of NFS version 4 are not copied.
The owner may always read, write and enter the new folder. Inside a container, lists that differ only in users who do not exist there look alike, and the one from the folder above is kept.
`a_folder_that_is_replaced_in_a_container_takes_no_user_from_the_folder_above` is expected to fail. The kernel shows both lists as the same bytes, so the only other rule would make the output private in the usual case too, where they are equal.

An independent attempt to break the fix tried modes from 000 to 2777, foreign groups and both kinds of access list, as an ordinary user. Each folder was replaced or refused as before. But in a user namespace a list that names
an outside user can be read and not set, so a finished job failed with "Invalid argument". A list that the new folder has already is now left alone. If another cannot be set, the output is open to its owner only, and the command says so.
The test of access lists has both cases, and its script fails without this.
