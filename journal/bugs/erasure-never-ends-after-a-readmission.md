# An erasure is never seen to end after a readmission

**Found by** the independent check of mornings, in one of 20 runs.

**How it showed.** One of the people in a shared adopted file was withdrawn and readmitted, and then another withdrew. A store that ran no further night showed one file "kept for earlier versions" for ever.
The manual says to wait until there is none. Nothing of her was left.

**Cause.** The store keeps the others' pileups until a night reads the file again, and the status counted that member as a former file.

**Fix.** It is not counted once it has nobody left to erase, unless a version has it.

**Test.** `an_erasure_is_seen_to_end_though_no_night_has_followed_a_readmission`.

**Cost.** None. Its bytes still count in the store's size.
