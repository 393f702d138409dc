# A store stayed at one copy while an upload's third copies filled the disks

**How it showed.** An independent test of the stored data found it. The disks were full and a worker was lost. The store had one copy for good, though third copies took many times the room that it needed.

**Cause.** Only a plain blob could ask for room. A range that no worker could take simply had too few homes.

**Fix.** A range asks in the same way, for all of its blobs on one worker. Its shipments also book their room, as other copies do, so that they do not overfill what has been freed.

**Test.** `third_copies_of_an_upload_give_way_to_a_ranges_second`.
