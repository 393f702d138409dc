# Mixed machines and bad disks, without the engine knowing

**Problem.** A thousand workers need different read speeds, and the faults need full disks, slow syncs and jumping
clocks. The engine must not be told, and the lab must not need root.

**Options,** of which only the last was built. Cgroup I/O limits need privileges and do not apply to the page cache.
A FUSE file system would put a copy and two context switches into each read. Time namespaces do not move the wall
clock. A preloaded library has none of these troubles, but sees only what goes through the C library.

**Choice.** The library, without `std`: 15 kB. It finds a descriptor's path by asking the kernel, and only while the
knob in question is turned. Its token bucket is one number in a file that the node's processes map, the time up to
which reads are paid for, so oversleeping does not lower the long-run rate.

**Measured** with `dd`, for three seconds' worth of data: 2.950 s at 500 kB/s and 2.950 s at 20 MB/s. The 50 ms are
the burst that an idle node may save up.

**Wrong guess.** That a full disk would show in the worker's free space. The worker makes that system call directly,
so it hears of a full disk only from a failed write. That is the harder case, and it was left so.
