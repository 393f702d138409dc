# A folder's log proves itself

## The problem

Format 8 took the highest listed name in `log/` for the cohort's state. That trusted three things which nothing checked: that the listing is complete, that the files are of one history, and that the newest has not been lost. The guide invites copying a cohort, and each of the three can fail in a copy.

## The options

| Option | Why, or why not |
|---|---|
| Each manifest names its predecessor's hash, and every command reads the whole log. | It proves all, but a command's cost grows with the cohort's age. `verify` does this. |
| One marker with a fixed name, which each commit overwrites. | It finds a lost manifest. But a copy that skips existing or newer files keeps the trial's marker, which then vouches for the wrong history. A paused writer can also put it back. |
| A receipt whose name has the number and the hash, and which the next commit deletes. | Chosen. Any copy brings its receipt along, whatever it overwrites, and the chain is followed from the oldest one. Objects are still never changed. |
| Delete or empty old manifests. | A paused writer could take a number again, and the chain would break. |

The receipts have a folder of their own, so that listing them stays cheap and needs no order. In a cohort of format 8 that folder is made with the mode and the group of `log/`, or the first colleague to upgrade would lock the others out.

## What it costs

By counting, finding the latest manifest takes three requests in two rounds, where it took two. A commit on S3 takes three further ones: the trial of the store, the receipt, and the deletion of the last one. In a folder it syncs one more file and its folder.

A mirror that is updated without deletions gathers receipts. A command on it reads the log from the oldest, until its first commit.

## What is left

Long manifests have since become [patches](bugs/log-grew-with-the-square-of-the-adds.md), so a command needs a few older ones too.

Manifests of format 8 name no hash. `verify` notices a splice among them only if it makes the count of consents or of members go back. A complete older copy cannot be told from the cohort itself.
