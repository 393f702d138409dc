# A delivered file had zeros in place of one worker's parts

An independent tester of the clients found it.

**How it showed.** One worker of three saw the shared folder through an overlay, as in a container with a writable layer. Its
writes succeeded, but went to that layer. `variants.vcf.gz` had zeros where its parts belonged, and `run` ended with status 0. The
committed output was sound. If the lost part was the last, or a file of its own, the command failed and the client did not take over.

**Cause.** Before it published, the client checked only the length of each file. Parts are written at offsets, so a file has the
right length as soon as its last part arrives.

**Fix.** The client reads back every file that was made for the workers. It compares the length, and the hash of each part and of the
format's trailer. It already had those hashes, from the renderings or from the catalog. If anything differs, it says so, discards the
hidden folder, and delivers again by itself into a new one. If its own writes differ too, the command fails and publishes nothing.
On S3 the store already checks each chunk's ETag when the upload is completed.

**Test.** `the_client_takes_over_if_what_the_workers_wrote_is_not_in_its_files` has the workers' writes lost or turned into zeros, for VCF,
Parquet and plain parts. `any_other_byte_or_length_is_found` tests the comparison.

**Attack.** Another independent tester compared 13 kinds of output with `--download` and with the earlier client, and made 260 deliveries while workers were paused at random.
All were identical, and there was no false alarm.

**Cost.** The client reads and hashes an output in a folder twice, on all its cores, where it did so once, for the marks. An output that is larger
than its memory comes twice from the storage. The time was not measured. While a worker's writes are lost, each delivery in which it
has a part is made twice, the second time through the client's one port. The client cannot say which worker it is.
