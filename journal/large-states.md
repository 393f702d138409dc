# A catalog of any size, and what else we assumed of Raft and S3

A review read our code against the source of openraft and `object_store`, and against Amazon's pages. It found six mismatches. None had shown in a test.

## A snapshot was one message

A call between schedulers could have 1 GiB, and an operator's metadata is never refused. Three data sets of a million files pass that. A replaced scheduler could then never catch up.

| Option | Verdict |
|---|---|
| Raise the limit. | A frame's length has 32 bits, and `redb` takes 3 GiB in a row. Encoding one message of gigabytes also holds up the thread that sends heartbeats. |
| A call for each piece, with an offset | It takes a round trip for each, and state that must outlive a broken connection. |
| Pieces that go ahead of their message, on its connection | Chosen. A broken connection drops them with the call, so nothing can be mixed. It serves both Raft's snapshot and the copy that a starting scheduler asks for. |

On the disk, a long value goes on in further rows. A file without such rows reads as before, so its format has not changed.

The test in CI has a state of 4 MB, which is four pieces. With `STATE_MB=1200` a scheduler with an empty disk caught up, in one run of 115 s on a busy machine. On 9f91f8c7 it had not caught up after the 90 s that the test allows.

## A snapshot after every 512 entries

That wrote all of the state, however small the entries were: 640 MiB for 512 lines of the audit log. A snapshot is now made once the log has cost as much as the last one.
An entry counts for at least 16 KiB, since it is applied again at each start. So states of up to 8 MiB are written as often as before, and the largest ones after 16,384 small entries. The log's bound is unchanged. These figures are counted, and not timed.

## `allow_log_reversion` stays on

openraft advises against it, and has `allow_next_revert` for a single use. We read what the option does in 0.10.2. It only lets a leader forget what a follower has acknowledged, once that follower reports a conflict below it.
Without it, a release build goes on counting the entries that the follower has lost, and never sends them again. That is less safe as well as stuck.
The warning is about erasing a voter's disk, which the option does not make safe. Our [catching up](rolled-back-disks.md) does, before the member answers at all. A log goes back only when an operator overrides that, and the leader is not told, so it could not know when to allow a single reversion.

openraft's own suite for stores passes, and now runs in CI.

## S3

- A profile with a role, SSO or `credential_process` has no keys, so Sluice went on to the machine's role without a word. It is refused now, also if it has keys beside a role, or half of a pair. Keys in the variables still come first.
  Amazon's own SDK would follow such profiles, for a much heavier build. One command exports their keys, and the error names it.
- A bucket's policy can demand a condition on every write. Our scratch objects had none, so every delivery was refused. Each write now creates the object if it is absent, or replaces the one that it has just seen. A first write takes one request, as before.
- The error for a file over 5.37 TB blamed S3. The limit is our 10,000 chunks of 512 MiB, and the error says that now.
