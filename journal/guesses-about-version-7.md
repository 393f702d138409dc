# What version 7 did not record stays unknown

The conversion from version 7 filled three gaps with guesses, and stored them as facts. Withdrawals then erased by them.
The rule is now that a converted fact is exact or unknown. An unknown one refuses a job or says "may hold", and names the command that settles it.

The conversion cannot change, since entries of version 8 follow it in the logs. So the step from version 8 to 9 has to recognise each guess by its traces.

| Guess | Its trace | What it becomes |
|---|---|---|
| All reads of a shared file that have no recorded line are the withdrawn person's. | The file's reads without a group are withdrawn under the mark that only the conversion gives. | That person is *unplaced* in the file, as after version 6. |
| A readmitted person's reads are those with that name in their headers. | The memo of the readmission, and outputs whose blobs have no owner. | Those outputs may have those lanes. |
| An expired output may be anybody's, so it goes with the first withdrawal. | Its blobs have neither an owner nor lanes. | It stays in the trash, and withdrawals say so. |

## Options

- **Keep the first guess until a sheet contradicts it.** That would spare owners whose sheets have lost the withdrawn person's lines. But every job, withdrawal and relabel would need a second kind of doubt, and one more withdrawal from the file could still drop it on the guess. An unplaced person is a state that all of them know already.
- **Work the old outputs' lanes out again from their members.** A file that came during a withdrawal has a member with the withheld lane, so the result could erase an output that lacks the person. "May hold" cannot.
- **Call every output of version 7 partial.** Then `--outputs` would remove none of them, though most are known exactly.

## What it costs

- A shared file whose withdrawn person had a line for the whole file needs one night or relabel with that line. Until then jobs without it are refused, also on a cluster that has run version 8 for a long time.
- More old outputs must be reviewed by hand.
- What version 8 has already dropped or left out on the first guess cannot be given back, and needs the read file.
- The store's record of such a file's old member lacks the relatives' lanes. If one of them withdraws, the member is rewritten, but its old copy may stay in the trash for seven days.
