# Keeping what version 8 has confirmed

## The problem

Applying a log entry repeats its check, and an entry that fails is dropped in silence. Most fixes of the cohort's bookkeeping make some check stricter, or record a further fact. A scheduler that replayed a log of version 8 by the new rules could thus lose a confirmed withdrawal, or differ from a peer that had a snapshot.

## The options

| Option | Why, or why not |
|---|---|
| Freeze version 8's catalog, [as version 7's was](converting-once.md). | The live rules would stay clean, but it costs another copy of over 10,000 lines. Version 7's conversion would have to be frozen too, and so would the types in a folder's register. |
| Keep the old branches, and switch by a new kind of log entry. | A design review proposed this. A new catalog would begin with the old rules, so every test and the simulator would have to remember that entry. |
| Keep the old branches, and let the version of the stored bytes say which rules hold. | Chosen. A catalog that was decoded from version 8 has that version's rules, and is upgraded before the first newer entry. The log already had that step for version 7. Any other catalog has the present rules. |

Stored types gain their fields by markers, so the live types read version 8 themselves. A stored hash is taken of the encoding in version 8 for as long as that can express the value. A folder's register is read whole while it has format 8, and the first edit writes it whole, so no stack of segments mixes formats.

The conversion from version 7 still yields just what it did, guesses included, since entries of version 8 may follow it. The upgrade repairs those guesses. A cluster that version 8 has converted needs that anyway, so there is one repair and not two.

## The guard

Nothing in the types shows that a change has forgotten its old branch. So 7fc86f04 was given a recorder, and ran 700 random histories of the catalog's model, 397 of its end-to-end tests, and 193 scripts that include those which show its bugs. Changes that the model saw refused are in the logs too, since a race can put them there.

That gave 2,902 logs, after prefixes and the largest were left out. They take 2 MB, and are replayed in seconds. Each state must have the hash that it had then, after every entry. One byte of each hash is kept, and all of the last.

A second archive has a cluster's disks and backup, an export and three cohorts in folders, without their read files.

## What it costs

The catalog keeps some branches that only old logs reach. The guard covers only the paths that those logs take. Nodes speak only version 9, so the upgrade needs a full stop.
