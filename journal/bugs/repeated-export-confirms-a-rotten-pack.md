# A repeated export confirmed a copy that had rotted

An independent test of the operator's tools flipped a bit in a pack. The next export said that the folder had every file, and the import failed.

An export compared only marks. It now ends by reading a random 1 GiB of what cannot be made again, and first any pack that the listing lacks. In a larger cohort rot is found only by chance, or by `cohort verify`.

`a_repeated_export_fails_for_a_pack_that_has_rotted_or_is_gone` shows it.
