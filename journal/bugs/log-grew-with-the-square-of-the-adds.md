# A folder's log grew with the square of the adds

**Found by.** An independent test that added each file by itself, as the Snakemake example does.

**How it showed.** 3,000 adds left 181 MB in `log/` beside 5 MB of counts, and no sweep shrank it.

**Cause.** Every manifest lists all batches and all versions, and none may be deleted.

**Fix.** A manifest of over 4,000 bytes is stored as a patch to an earlier one, whose number follows from its own (`folder/src/patches.rs`). The patch names the hash of its base, so a base of another history is refused as a splice.
Manifests of format 8 serve as bases too. 50 adds now leave 166 kB, and 200 leave 484 kB.

| Option | Why not |
|---|---|
| `add` merges batches as it goes. | It rewrites the counts, leaves one batch for every few hundred files in each manifest, and does nothing about versions. |
| A sweep empties old manifests. | It [breaks the chain](../a-log-that-proves-itself.md), and objects would no longer be immutable. |
| Each is a patch to the one before it. | A command would read back to the last whole one. |

**Cost.** A command reads one further manifest for each hexadecimal digit of the latest one's number, one after another, and a commit reads its base. The cohort cannot be opened without those few, where before only `verify` and `sweep` missed an old manifest.
The log grows as n log n. The time of an `add` still grows with the number of batches, until an `update` merges them.

**Test.** `folders/growth.rs` in the end-to-end tests.
