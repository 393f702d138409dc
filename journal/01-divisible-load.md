# What we took from divisible-load theory

**What we could read.** Only abstracts: Berlińska and Drozdowski, *Scheduling divisible MapReduce computations* (2011) and
*Scheduling multilayer divisible computations* (2015); Gault and Perez, *Dynamic scheduling of MapReduce shuffle under
bandwidth constraints* (2014); and the opening of Ghanbari and Othman's review of the field (2014). We looked for Yang and
Casanova's multi-round schedules (UMR, RUMR) and found nothing. So the formulas in `crates/plan` are not theirs, and any
mistake in them is ours.

**What they taught us.**

- If input can be cut anywhere, a schedule is a set of shares, and the best one leaves nobody idle at the end. That turns
  a hard combinatorial problem into a few lines of arithmetic, and it gives a *lower bound* to measure against.
- Map and reduce are two divisible loads with a precedence between them, and the network between them is a resource to be
  scheduled like a processor. With a limit on concurrent transfers, maps should not all end together: each should end when
  a slot falls free for it. That is `--strategy one-installment`.
- The follow-up work schedules the shuffle as it runs rather than beforehand. So do we: the plan decides shares, but no
  transfer has a planned time.
- Sending a load in several rounds overlaps computing with sending.

**Where the classic split falls short.** A mapper that sends only once has idle slots before it and idles after it. With the
real planner and slot table in the simulator (seed 1), time ÷ bound:

| strategy | customer: 60 TB, 400 workers | the lab's `nightly` | `nightly-tight` |
|---|---|---|---|
| equal shares, sent once | 2.01 | 1.99 | |
| one installment | 1.39 | 1.22 | 1.34 |
| many installments | 1.02 | 1.02 | 1.04 |

With many installments the theory becomes simpler, not harder: all mappers end together, and the only question is when to
seal. What the theory leaves out then matters more: [input lies on two disks only, and speeds are
unknown](shares.md), and [the reducers' side has a tail](reducers-and-installments.md).

**The first version** is commit `b0c7098`, tagged `first-version`: the first that counted variants on a cluster. It already
had all three strategies, since the two classic ones are special cases of the same balancing. Speed work is measured from
the commit tagged `baseline`, the first on which [all four policies](policies.md) were compared.
