# A join took noise over a sound chunk whose hash was damaged

**How it showed.** An independent tester of the operator's tools overwrote one copy with noise, and one chunk's hash in the other. About half of such
blobs were never mended.

**Cause.** If no hash matched a chunk, the sender's was taken. The receiver kept that result, and from then on sent it in place of its own copy.

**Fix.** If a join falls short, the receiver hashes the content of each of its own copies, and takes one that has the catalog's hash.

**Test.** `damage::a_copy_with_all_of_its_content_and_a_damaged_hash_prevails_over_noise`, in the store.

**Attack.** Another independent tester damaged blobs of eight sizes in this way, and all 32 that could be mended came back right. In one further run, at a load of about 150,
no download ended within its 6 s. That did not repeat, and is not explained.

**Cost.** A join that falls short reads the receiver's copies once more.
