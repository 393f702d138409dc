# A store's ranges were balanced by one step in each review

CI found it, once last copies went before other repair and so changed the order of shipments. Seed 30 of `after_any_faults_that_spare_a_copy_every_range_ends_up_on_its_homes` still moved two ranges a minute after the last worker had come.

A move changes two workers' loads, and can make another worthwhile. But only the moved range was looked at again, and the others waited for the review that comes every 30 s. This history needed three such rounds.

| Tried | Seed 30 | Sets after three replacements, of 49 allowed |
|---|---|---|
| As it was | does not rest | 47 |
| Look at all ranges again within a second | rests | 51 |
| Only at the receiver's ranges | rests | 51 |
| Bring the next review forward to 10 s after a move | rests | 48 |
| **To 5 s** | rests | 48 |

Looking again while the first moves are under way seems to split more sets. The test is unchanged.
