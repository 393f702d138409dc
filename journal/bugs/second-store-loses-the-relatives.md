# A second store loses the relatives' pileups

**How it showed.** In an independent review of withdrawals, a person left an archived file that she shared, under the name that a sheet gave her. A store that knew her by the header's name lost all pileups of the file.

**Cause.** Each range's task left out the labels that were withdrawn. If it found none, any label might have been hers, so it kept none.

**Fix.** The ledger has the file's read groups, and the withdrawal has recorded which were hers. So the ledger's task now goes first, and tells the others which labels stay, as it does for a version.
This replaces the catalog's guess at which members go by their headers. Giving every task the ledger was not possible, since a task runs only where all of its blobs lie.

**Test.** `relatives_keep_their_pileups_in_a_store_that_knows_her_by_another_name`.

**Cost.** The other ranges wait for one small task.

**What was left.** A store that had counted two people under one label, as a pooled one does, had only their sums. [Stores now keep them apart](../pileups-by-person.md).
