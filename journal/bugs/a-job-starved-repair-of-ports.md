# A job could keep repair from ever getting a slot

**Found by** reading the slot table, and by the simulator under steady load.

**How it showed.** A copy waited for as long as a job had one of its two ports at every moment, or had every slot for transfers of minutes.

**Cause.** A starved flow reserved its ports only against clients, and a job's transfer was never suspended for another flow.

**Fix.** While repair has no transfer at all, it reserves its ports against jobs too. After five seconds without a slot, a job's long transfer gives way to it, and is resumed.

**Test.** `tests::copies` in `slots`.

**Cost.** A reserved port may stand idle until its peer is free.
