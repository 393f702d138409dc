# A false hash poisoned another user's base

**How it showed.** Eve uploaded other reads under the name and the hash of Ada's file. Once Ada had counted that copy, her jobs on
her own cohort committed Eve's counts.

**Cause.** A base knew a file by its name and by a hash that only the uploading client vouched for.

**Fix.** A base now knows a file by the key of its kept runs, which has the owner. The key of an upload also covers the hashes of
its blocks, which workers verify, so not even its owner can claim another file's key.

**Test.** `bases::a_base_of_anothers_files_does_not_serve_ones_own_that_claim_the_same_hashes`, and
`the_hash_that_an_upload_claims_leads_to_no_other_files_key`.

**Attacked.** An independent check had Eve forge the hash through a relay, and both users count the forgery first. Eve also uploaded the true files,
so that one owner had both contents under one name and hash. That upload gave the true counts to both users, as did Ada's upload to Eve, and Ada's
adoption of the files to Ada. So did the forged data set after `data add --replace` with the true file.

**Cost.** Uploads of one file with different block sizes, or an upload and an adoption of it, no longer share pileups. No older
base matches the new keys.
