# An upload hung behind a rack that was cut off

**Found by.** An independent test of cuts between racks.

**How it showed.** One of three racks lost its routes to the others, but not to the client. `data put` showed all bytes as moved, and never ended.

**Cause.** A block whose first copy was in that rack was left to be copied from there. Each try over the cut counted as progress.

**Fix.** The client sends a block again if known cuts part its holders from every worker on which a further copy would count. So an upload ends even if no two racks reach each other.

**Test.** `an_upload_ends_though_a_rack_is_cut_off_from_the_others`.

**Cost.** The client may send such a block three times, since a second machine of the same rack is served first.
