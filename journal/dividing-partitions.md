# Dividing a partition while the job runs

**The problem.** A partition has one reducer: one port for its segments, one thread for its reduce, and one port again for
its part. The bounds come from a few percent of the input, and nothing could mend them later.

**The choice: a division adds a wave to the plan.** The pieces get new partition numbers, and the wave's stage maps cut the
partition's segments on the workers that hold them. Everything after that existed already.
