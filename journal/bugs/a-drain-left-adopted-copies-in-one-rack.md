# A drain left an adopted file in one rack

**Found by** an independent test of drains.

**How it showed.** A holder was shown as drained and wiped. The rack with the other copies was lost before a stand-in existed.

**Cause.** The drain asked for one other copy, and a draining worker's copy kept the file from being short.

**Fix.** That copy no longer counts. The drain ends once two copies have been read, in two racks if there are several, of which one may be a stand-in.

**Test.** `a_holder_is_drained_only_once_the_file_is_in_two_racks_without_it` in `sim`.

**Cost.** A drain copies the worker's adopted files. It does not end if they can get no second copy, as with `--trust-copies`.
