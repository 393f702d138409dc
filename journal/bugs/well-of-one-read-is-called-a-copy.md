# A well of one read was called a copy of another

**Found by** an independent test of the clients, on random plates of amplicons.

**How it showed.** A failed well had one read, and another thin well had one with the same bases and qualities. `variants` and `kmers` refused the plate. df2fab9d counted it.

**Cause.** One agreeing read was enough if it was all that its file had, whatever its name.

**Fix.** Fewer than three such reads no longer tell if a sequencer or an archive has given them different names, unless they are aligned reads of one sample. So a file of one or two reads now passes beside its copy under such names, if that is unaligned or of another sample.

**Test.** `two_wells_of_one_read_are_told_apart_by_the_sequencers_names`, which was seen to fail.
