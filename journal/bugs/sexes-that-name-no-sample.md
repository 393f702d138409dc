# Sexes that named no sample were dropped

**How it showed.** A byte-order mark, or another spelling, made a man diploid on X with no call on Y, without a word.

**Cause.** The mark was part of the first name, and nothing compared the list with the job's samples.

**Fix.** The mark is dropped from every text file of the options, the reference and lists of inputs. A name may begin with
`#`, and between tabs it may have spaces. No task knows all samples, so the client sends the list as the job's `Cautions`,
which the leader or the local runner judges before the commit. The job fails if none of its samples is listed, and otherwise
names the unlisted ones in `report.warnings`. Leaving a sample out is the documented way to say `F`, so that cannot be
refused. PLINK's digits beside a table by sex are refused, and so is a preset that does not fit the reference.

**Test.** `sexes_are_applied_or_refused`, `a_table_of_ploidy_must_fit_the_reference` and
`a_job_says_what_it_could_not_apply`. No test has a reference as long as a human X.

**Attacked.** An independent check tried a mark in the ploidy file, a second mark in the middle of the sexes, lines that end in CR or CRLF, a no-break
space after a name, and a PED file with a space and a `#` in its names. All were applied. UTF-16, `m` in the sexes alone and a sample with two sexes
were refused, and a name in another case got the warning. But a table with lines for `m` and `F` left a sample that was `M` diploid, without a word.
That [is fixed](table-spells-a-sex-otherwise.md).

**Cost.** Version 5 has two new fields. The list is in the metadata while the job runs, and the refusal comes only at the
job's end.
