# A page of zeros in a text file gave a wrong answer

**How it showed.** An independent tester of the clients found it. One page of 4 KiB read as zeros, as after a crash of its writer's machine. In SAM, `--sites` or `--regions`,
the job then left out that page's lines, with status 0. In a reference whose sequences are on one line each, it gave thousands of false rows.

**Cause.** The zeros joined the start of one line to the end of a later one, inside a field or a comment that nothing looks at. The reference took any byte for a base.

**Fix.** None of these formats has a zero byte, so each reader refuses one wherever it is: in SAM and its header, the reference, `--sites`, `--regions`, `--sexes`, `--ploidy-file`,
the sample sheet and the lists of inputs. `kmers` and the parser of configuration files did so already. The header of BAM may still be padded with zeros.
For `wordcount`, `sort` and `stream` any bytes are sound input.

**Test.** `zeros_anywhere_in_a_sam_file_are_refused_however_it_is_split` and `zeros_in_the_file_of_an_option_are_refused_even_where_nothing_else_is_read` in `variants`,
and `zeros_in_a_comment_of_a_list_are_refused` in `end_to_end`.

**Attack.** Another independent tester tried CRLF, `bgzip`, padded BAM and CRAM headers and piped lists, and found nothing valid refused. After an upgrade, a damaged reference that was already cached was refused.

**Cost.** Each machine packs its references once more, since an older packed copy may be of such a file. Their hashes stay the same. The revision of `variants` has been raised since the
last release, so no pileup that a release has kept is used. If an unreleased build of revision 4 has counted such a SAM file, count once with `--reuse none`.
