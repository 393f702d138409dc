# What we took from divisible-load theory

Divisible-load theory asks how to share out work that can be cut anywhere, among machines of different speeds behind a limited
network. Sluice's planner grew out of it.

**What we could read.** Only abstracts: Berlińska and Drozdowski, *Scheduling divisible MapReduce computations* (2011) and
*Scheduling multilayer divisible computations* (2015); Gault and Perez, *Dynamic scheduling of MapReduce shuffle under
bandwidth constraints* (2014); and the opening of Ghanbari and Othman's review of the field (2014). We looked for Yang and
Casanova's multi-round schedules (UMR, RUMR) and found nothing. So the formulas in `crates/plan` are not theirs, and any
mistake in them is ours.

**What they taught us.**

- If input can be cut anywhere, a schedule only has to say how much each worker gets. Those are its *shares*, and the best one leaves nobody idle at the end. That turns
  a hard combinatorial problem into a few lines of arithmetic, and it gives a *lower bound* to measure against.
- Mapping and reducing can both be cut anywhere, and the network between them has to be scheduled like a processor. A *slot* is
  room in the switch for one transfer. If each mapper sends its output once, at its end, the maps should not all end together.
  Each should end when a slot falls free for it. The lab keeps that schedule as a rival, `--strategy one-installment`.
- The follow-up work schedules the shuffle as it runs rather than beforehand. So do we: the plan decides shares, but no
  transfer has a planned time.
- Sending the output in several pieces, which the theory calls *installments*, overlaps computing with sending.

**Where the classic split falls short.** If every mapper sends only once, the slots are idle at first, and the mappers that
end early are idle afterwards. The table gives a job's time divided by its lower bound, so 1.00 is perfect. It comes from the
simulator, with the real planner and slot table (seed 1).

| strategy | customer: 60 TB, 400 workers | the lab's `nightly` | `nightly-tight` |
|---|---|---|---|
| equal shares, sent once | 2.01 | 1.99 | |
| one installment | 1.39 | 1.22 | 1.34 |
| many installments | 1.02 | 1.02 | 1.04 |

With many installments the theory becomes simpler, not harder: all mappers end together, and the only question is when each
should send what it has. What the theory leaves out then matters more: [input lies on two disks only, and speeds are
unknown](shares.md), and [the reducers still have work after the last map](reducers-and-installments.md).

**The first version** is commit `b0c7098`, tagged `first-version`: the first that counted variants on a cluster. It already
had all three strategies, since the two classic ones are special cases of the same calculation. Speed work is measured from
the commit tagged `baseline`, the first on which [all four policies](policies.md) were compared.
