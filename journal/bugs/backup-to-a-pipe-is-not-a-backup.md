# A backup replaced a link or a device

**How it showed.** `admin backup /dev/stdout` replaced that link and sent one line of text, with exit 0. A link's target
stayed old.

**Cause.** The new file was renamed over the name, whatever that was.

**Fix.** Links are followed, and all but an ordinary file is refused.

**Test.** `a_backup_goes_through_a_link_and_replaces_nothing_but_a_backup`.

**Attacked.** An independent check named a FIFO, a folder, a loop of links, a dangling link, and `/dev/fd/5` of a
deleted file. Each was refused. `/dev/fd/5` and `/dev/stdout` that were redirected to ordinary files left a backup in
those files.

**Cost.** None.
