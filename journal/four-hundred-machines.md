# The brief's night on 400 machines

## The question

Does the night stay near Tm, the time of its mapping, when real cores bound that mapping and the round trips are real? The target is 1.15 × Tm, and half
of the time of `43c42085`, with CRAM among the input and the delivery to S3.

One host cannot say. There 400 workers share 32 cores, so their disks are slowed until the mapping is mostly waiting, and all other work finds an idle core.
Nor has the delivery to S3 run on separate machines since it [was the whole of the miss](separate-machines.md#two-stages-on-192-machines). The brief has 400 workers, and
the leader's load grows with their number, so nothing smaller answers it. The scripts are tried on 16 first.
