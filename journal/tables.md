# One reader for tables, and lines that bind

## The problem

Sample sheets, sexes, ploidy and regions had four parsers. Of seven ordinary forms of a sheet or a file of sexes (semicolons, a row of empty cells, a line of spaces,
titles, commas, lower case, a last tab), none was read. And a sheet that named a file which the job lacked gave only a warning, so a night could
lose a sample with status 0.

## Choosing the separator

| option | outcome |
|---|---|
| The first separator that the first line contains | Wrong for BED with spaces and a name such as `a;b`, which was read before. |
| Try each separator on each line | It needs a new CSV reader for each line, and breaks notes of several lines. |
| Try each on the whole table, and take the first that reads it | Chosen. A line of titles makes the choice final, so that an error further down is not hidden by a worse separator. |

Skipping any first line that does not parse would accept every title, but it would also skip `chr1,1O,20` in silence. So titles are recognized by their names, and a caption
is forgiven only above them. That still skipped rows in silence where `sort` had moved the titles down, so a caption that could be a row is refused.

Two mistakes were caught by older tests. A separator under which every line looks like a comment "read" the table as empty, which lost a sample called `#1`. And cells were
trimmed before they were searched for a swallowed line, which hid a stray quotation mark at the end of a line.

Under the title `sex`, a digit is refused: it is likelier to be PLINK's code than bcftools' ploidy. Sexes are kept in capitals, which made the check for two spellings needless.

## A line that matches nothing

"This sample was left out on purpose" and "this file never arrived" look alike, so both are refused until the user gives `--allow-unused-lines`. That alone would make the flag a habit
after a cohort's first withdrawal. So a data set remembers the files that its owner has dropped, and their lines are excused. It keeps hashes of the paths and not the names,
since a file may be dropped for privacy. A line that names only a read group cannot be tied to a dropped file, and needs the flag.

A sample that `--sexes` does not list is still taken for female with a warning. That is bcftools' rule and the documented one, and lists of only the males rely on it.

## A line that matches two files

A file is matched by any tail of its path, and sequencers use the same names in every run. A second trial by someone else found that last night's line for `bc01.bam` also took tonight's
`bc01.bam`, so two people became one with status 0. Lanes of one person under one name look the same, so a line that is the best match of two files is now refused. A line that names only a read group still applies
to every file that has it, since that is its purpose.

The same trial, of 38 minutes, ran 566 random nights that equalled 43c42085's, and found two more ways in which a line reaches a file that it was not meant for. A review found a third. They were mended thus.

| what happened | rule |
|---|---|
| `Ann,1` took two people's files, which both had Picard's default ID. | A line without a file never joins reads that would be two samples without it, by a file's own line or else its header. Our first rule let a file's own line count only if none of its groups was left to it, to keep one documented shape working. That still merged two people when the file had a second group. A file's line that is left no group is refused too. Refusing every shared ID would have broken one sample's files by chromosome. |
| A dropped file's line passed to a later file with the same tail. | A dropped file counts as one of the two that a line matches, unless the new file has its whole name. |
| A file's unnamed groups fell to another file's shorter line. | A file gets only the lines with its longest tail. |
