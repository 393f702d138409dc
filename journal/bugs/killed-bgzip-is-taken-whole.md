# A file from a killed bgzip was taken for whole

**How it showed.** `kmers`, `--sites` and `--regions` read a file that `bgzip` had not finished, and gave too few rows with
exit 0.

**Cause.** Each BGZF block is a whole gzip member, so a file that ends between blocks is valid gzip. Only BAM and the
reference were asked for the end marker.

**Fix.** One reader, `bgzf::Unzipped`, serves every option's file, indexes and unsplit `kmers` input. It fails if the last
member is a BGZF block that holds text. The split reader of `kmers` applies the same rule at the file's end.

**Test.** `an_options_file_that_lacks_its_end_marker_is_cut_short`, and three new files in
`damage_is_rejected_by_name_wherever_the_splits_fall`.

**Attacked.** An independent check took the end marker from the files of `--sexes` and `--ploidy-file`. It gave `kmers` a whole bgzip file followed by
a cut one, plain gzip followed by a cut one, and a file that ends inside the marker, each with the default splits and with splits of 20 kB. All were
refused by name.

**Cost.** A whole file from a writer that leaves the marker out is refused. Plain gzip that is cut between members, and a cut
file with a whole one appended, [cannot be told from whole ones](cuts-that-leave-a-valid-file.md).
