# A withdrawn person's relative was listed as changed a night late

**Found by** CI, in `checker.nights --mornings`.

**How it showed.** A reader's `changes.tsv` listed a sample whose files had not changed since her last night.

**Cause.** A reader may not add to a store, so her first night after the withdrawal used the carved pileups, which keep their old identity. The owner's next night read the file again, which gives a new one.

**Fix.** No night uses carved pileups while a holder or a stand-in has their file, and it waits 30 s for a holder that is down.
That left the line late where the file was away for longer. So a carved member now gets the identity that reading its file gives, worked out from its note.
Letting the judge allow that line was tried first, and undone: it then missed one of its forged records.

The same run showed that the judge still expected a refusal for an unshifted indel that reads show. Such an indel is now counted, and the judge checks its counts.

**Test.** `a_relative_is_listed_at_once_though_her_file_is_away_and_not_again_when_it_is_back`.

**Cost.** A note has only a pseudonym of whoever is withdrawn, so the premises have that too. Her relatives may be listed once more when a file is read again that an earlier release has counted without her.
