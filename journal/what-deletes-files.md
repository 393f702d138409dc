# Every call that unlinks, truncates or renames over a file

Sluice deletes only what it can show that it wrote. This list comes from a search of the engine's crates, the Python
client and `deploy/` for removals, renames, truncating opens and deletions on S3. It leaves out the tests and the lab.
Paths are below `crates/`.

| where | what it destroys | why that is Sluice's own |
|---|---|---|
| `client/src/output/destination.rs`, publishing | the folder at `-o` | It is empty. Any other is [renamed](overwrite-keeps-the-old-folder.md). |
| `client/src/output/folder/previous.rs` | files in `DIR.previous` | A receipt of this `DIR` lists each, it is as it was delivered (`marks.rs`), and no data set or job names a file there. |
| `client/src/output/destination.rs`, dropping | the hidden folder | It was made under a new name, and never holds a folder that was visible at `-o`. |
| `client/src/{delivery,export,download}.rs`, `mapreduce/src/{output,run}.rs`, `mapreduce/src/local/` | parts, runs and indexes | They lie in that hidden folder, or in a job's folder on a worker. |
| `client/src/attachments.rs`, `jobs/src/stream/shipped.rs` | options and shipped files | They lie in a new private folder. |
| `client/src/s3_input.rs` | a cached copy of the wrong length | Its folder is named by a hash, below `sluice/s3` in the cache. |
| `client/src/s3_output.rs` | objects under the prefix | Each has its mark and a voucher for its ETag. It is replaced by that ETag, or deleted by it, in a request that expires (`s3_deletion.rs`). Scratch folders have names of 128 random bits. |
| `client/src/s3_output.rs` | unfinished uploads | A delivery has recorded the id, or has announced the name and the upload is empty. |
| `client/src/s3_claim.rs` | `_PUBLISHING` | It is changed only by its ETag: by its holder, or with `--overwrite` after a minute without renewal. |
| `storage/src/sink.rs` | ranges of a staged file, and fragments | The client made the file under a secret name, or put a ticket for the upload. |
| `storage/src/renderings.rs` | renderings | This process made them under new names. |
| `mapreduce/src/cache.rs` | the oldest files of a cache, notes and the empty lock | It removes only names that are hashes or drafts. |
| `mapreduce/src/temp_folder.rs` | a tree, for its callers here | It follows no link. |
| `store/src/folder.rs` | nothing | It refuses an unmarked folder with content under a worker's names, and no longer truncates `lock`. |
| `store/src/store.rs` | blobs and unfinished blobs | They lie in a marked folder's `blobs`. The leader says which go. An intact copy of other content is moved to `mismatched`. |
| `store/src/damaged.rs` | copies that have failed a read | They are moved to `damaged` and back, and go only once a good copy has replaced them or their blob is deleted. |
| `worker/src/chunk_hashes.rs` | drafts, and hashes and logs of reads unused for 90 days | They lie in a marked folder's `chunk-hashes`, under names of its own, and can be made again. |
| `worker/src/withdrawals.rs` | `withdrawals` and `withdrawals.new` | A folder that has these before a worker has marked it is refused. |
| `worker/src/context.rs` | what is left in `scratch` | The folder is marked, and the name is one that a worker gives. |
| `worker/src/kept.rs` | kept runs, also those of format 1 | Likewise. |
| `worker/src/{inbox,compressed_part}.rs` | a job's files | They lie in that job's folder, which has a random name. |
| `wire/src/validity.rs` | `revoked` and `revoked.new` in a node's folder | A folder that has these before a node has used it is refused. The list only grows. |
| `wire/src/authority.rs` | a holder's latest credential | `issue` and `renew` are asked to, and the key is that of `ca.pem`. `init` needs an empty folder. |
| `consensus/src/disk.rs` | the draft of a log | It has a name of its own in the scheduler's folder. A damaged log is renamed to a name that is free, and kept. |
| `consensus/src/disk.rs`, `keep_copy` | the copy that was kept at the previous catching up | That was a log of the same history. One of another history gets a new number, and is never overwritten. |
| `consensus/src/room.rs` | the end of `reserve` | A folder that has it before a scheduler has used it is refused. |
| `server/src/lib.rs` | nothing | It makes that refusal, and no longer truncates `lock`. |
| `sluice/src/backup_file.rs` | an earlier backup | The new one continues it, or else it is kept under another name. It is locked meanwhile. |
| `sluice/src/backup_file.rs` | the drafts of other backups to that file | Their names hold a hash of its name, and none was confirmed. |
| `sluice/src/credentials.rs` | a revoked credential's file | Its serial number is the one that this authority's cluster has just revoked. |
| `sluice/src/setup.rs`, `sluice/src/local_cluster/layout.rs` | nothing | They write settings into a folder that was empty. |
| `sluice/src/local_cluster/mod.rs` | a local cluster, and its record | `down` removes the names that a node gives in its own folder. Settings, logs and credentials must show by their content that they are the cluster's. A failed `up` removes only a cluster that it has just made. |
| `sluice/src/dashboard.rs` | the file of `report --html` | It is empty, or an earlier report. |
| `deploy/systemd/install.sh` | the program, units, credentials and settings | That is its purpose. Settings that differ are kept. |
| `deploy/slurm/sluice.sbatch` | the allocation's scratch folders and credentials | It made them under new names. |

The Python client deletes only its own temporary folders.
