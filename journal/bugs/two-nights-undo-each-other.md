# Two nights with other labels undo each other's work until one fails

**Found** by the randomized simulation, in seed 737 of the variation `rounds`.

**Cause.** Two nights on one store had different sample sheets. Each began to replace members while the other's review ran, so each review found members that the other had just made. After four such reviews, a night with sound input failed.

**Fix.** No night replaces members while one that has added to the store awaits its review. If that review finds misfits, its night goes first.
