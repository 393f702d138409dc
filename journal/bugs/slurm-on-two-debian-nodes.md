# On two Debian nodes, a job under Slurm never ended

**How it showed.** An independent tester of the operator's tools ran `sluice.sbatch` on two nodes whose own names led to 127.0.1.1. Every job
waited for its second copy until the allocation's time was up.

**Cause.** A worker advertises the address from which it reaches the schedulers. Two nodes have one scheduler, so the worker beside it
advertised 127.0.0.1.

**Fix.** That worker advertises its node's `NodeAddr`, by which the other node already reaches the scheduler.

**Test.** `deploy/slurm/test.sh` checks the address.

**Attack.** Another independent tester repeated the case on two nodes whose names lead to loopback, and the job ended well.

**Cost.** None.
