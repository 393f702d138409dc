# A store stays at two copies behind a cut

**Found by** the simulator, once its checker demanded a cohort store's third copy. It had asked only for two.

**How it showed.** In 13 of 2,000 seeds of `cohort`, such as 45, some workers never reach each other, and a blob of the store stayed on two machines for ever.

**Cause.** A worker stayed a range's home if it could reach any holder of the range. That holder might have only other blobs of it, so nothing could be sent, and no other home was chosen.

**Fix.** `can_complete` asks the holders of the next blob that the worker lacks.

**Test.** `every_version_of_a_cohort_store_is_right_and_what_is_withdrawn_is_erased`.

**Cost.** A home that is cut off from those holders gives way, so its range may be sent once more.
