# The catalog in folders

A review of the design counted 91 arrows between the catalog's modules, of which 21 ran back up. After the redesign of persons, hashes and labels, we listed what each module names of the others.

Nine folders then had an order, once three items had moved down: the keys of files, the identity of an edit, and the reason why blobs leave. The test `layers` holds it, as it does for the leader.

**It checks names, and not calls.** Every folder still adds methods to `MetaState`, so a lower one can call a higher one's without naming it. Hashing a file does that, to have its lanes recorded. Only `persons` is a type that needs nothing else of the catalog.
Giving each folder a state of its own would end that, and was not tried. The unit tests are left out of the check, since they apply whole changes. Moving them to the top was tried, but they read private fields.

**We expected the catalog to shrink, and it grew.** Its source had 14,617 lines with its unit tests, of which 1,790 were migrations. It now has 16,070 without any migration, and the frozen version 7 is a crate of its own.
The inferences are gone, but a record must also say what it does not know: a header that is unread, a file without a hash, a sheet that a restore has lost. Most of the new lines are for those states.
