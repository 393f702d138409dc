# An export kept the header's name of a withdrawn read group

[A search of all bytes](../names-after-a-withdrawal.md#what-a-second-search-found) found it. Version 7 listed a header's samples without their groups, so nothing told which name was the withdrawn group's.

The exported member's columns tell which names are still in use. An export erases all others, also from a folder that has them already (`folder/src/carrying/version_7.rs`).

`an_export_lacks_the_name_that_a_header_of_version_7_has_for_withdrawn_reads` shows it.
