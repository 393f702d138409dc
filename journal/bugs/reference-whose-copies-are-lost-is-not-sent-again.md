# A reference whose uploaded copies were lost was never sent again

**How it showed.** In an independent check the workers lacked the FASTA file, so the first job uploaded it. Its holders then went down. Every later job of that user with that reference
waited "for a worker that holds the job's attachments" and failed, though `sluice run` was there with the file and other workers were up.

**Cause.** The upload stays in the catalog while an output that used it is kept, and the leader asked a client for the file only if the catalog lacked it. To ask would not have been enough: a second upload
was taken for a repeat of the first, and refused for lack of copies. For the same reason the workers did not look for the FASTA file again.

**Fix.** One rule, `needs_upload`, holds if the file was never uploaded or has a block on no worker that is up. The leader then asks the client, says so in the job's status, and has the workers look again.
It makes the new upload an edit that replaces the file, with the code of `data add --replace`. The old blocks stay until that edit is committed, so a job that has no client still goes on when a holder returns.
Users still cannot edit an attachment.

**Test.** `it_is_uploaded_again_whenever_the_workers_that_hold_it_are_down` fails without the fix.

**Cost.** The reference may be uploaded again although its holders would have returned soon. No message or stored type changes.

**Left.** Large options are uploaded for each job, and not again while that job runs. A job that loses every copy of them waits, and must be submitted again.

An independent attempt to break the fix replaced all workers three times, with two clients running each time. Twice it killed all schedulers as the first new block arrived, and at last it brought the earlier workers back.
All nine jobs gave the right answer, and each output could still be fetched.
