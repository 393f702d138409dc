# Which copies count

## The problem

Independent tests lost confirmed data in six ways, and the listing showed two copies in most of them. Plain blobs, the ranges of stores and adopted files each had their own way to count holders.
One forgot compute-only workers, and one counted workers in place of machines. Stores also lacked three protections that plain blobs had gained over time.

## One count

A worker has a *standing*, and `Cluster::counted` counts holders of some least standing by failure domain.

| standing | worker | its copies count for |
|---|---|---|
| void | down, or compute-only | nothing, though they may be read and copied |
| leaving | draining | listings, alerts, the urgency of a repair, and a night's older batches |
| lasting | any other | those, and confirmations, drains and whatever gives up another copy |

One standing fewer would have been simpler. But a drain would then raise the alarm for data that are safe, and each night would wait for it.

Whether a blob can be *read* is another question, which a store had answered with the same count. Had that stayed so, a batch whose last copy is on a compute-only worker would have been called unreadable while it was being repaired.

Deleting a converted worker's old blobs would have mended the store's bug too. It would not have reached its adopted files, and a worker that was forgotten without a drain may have a last copy.

## What stores have gained

| protection | for a range |
|---|---|
| The last spare copy goes only once the others have been read. | The homes read theirs first, unless they are more than a commit needs. So the moves of a store with three copies read nothing. |
| Third copies give way to a needed one. | It asks for the room of all its blobs on one worker. Shipments book their room. |
| The log remembers a holder that came back without its copy. | It stays among the placement's other holders, which needed no new field. |

## Sets of homes

The chance that three lost machines take a range with them goes by the number of sets of homes, which [grew with each repair](homes.md#sets).

A rule for single moves was rejected by argument. A range would go to a commoner set if the loads allowed it, but nearly even loads seldom do, and two sets may differ in two homes.
Instead the store is dealt out anew on paper, ten minutes after the last worker came or the last home changed. The largest sets are kept. If the store has a quarter more sets than that plan, the other ranges move to it.

The real cluster code gave these counts, with workers that obey at once and one batch. 24 workers were replaced, eight at a time with a quiet spell after them.

| workers | racks | ranges | sets at first | at worst, before a spell | at last | copies of a range made in all three spells |
|---|---|---|---|---|---|---|
| 24 | 3 | 96 | 8 | 27 | 8 | 68 |
| 64 | 8 | 256 | 31 | 69 | 24 | 169 |
| 25 | 2 | 96 | 18 | 51 | 18 | 258 |
| 26 | 26 | 128 | 23 | 57 | 13 | 266 |

Those copies have the lowest urgency.

Two guesses were wrong. The first plan did not reckon with workers that are left over when their number is no multiple of three. Balancing then gave each of their ranges a set of its own, and every new leader planned again.
Once those sets were reckoned with, 26 workers stayed at 52 sets, since the plan was hardly better. A worker that is left over now takes part of a few homes' ranges, and makes a set with those homes.

## Not solved

A range whose three homes are lost together [is not rebuilt alone](planned-stops.md#not-solved). The plan for 25 workers in two racks is no better than a first deal, though fewer sets would do.
