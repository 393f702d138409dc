# Each damaged copy held the ports of its own repair for two seconds

**How it showed.** An independent test of the stored data found it. One disk of three had damaged dozens of an upload's blocks. In 3 of 13 runs, some block seemed to stay on one machine for 30 s.

**Cause.** No repair stood still. In a traced run, the third copies met the damaged blocks one after another. Each failed its transfer, whose ports were then held for the rest of its lease and the margin. On three machines the repair needs one of those ports, so it began two seconds later, just as the next transfer met the next damaged block. For half a minute there was nearly always one block with a single copy, but never the same one for long.

**Fix.** A worker that finds its copy damaged is sound, and says when it has reset the connection. Its ports are then free once the switch is empty, as for a transfer that gives way.

**Test.** `a_damaged_copy_frees_its_ports_as_soon_as_its_sender_has_stopped`.
