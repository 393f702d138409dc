# The leader in layers

**The problem.** The coordinator had doubled to 15,000 lines, and 22 of its files imported each other
in a circle. Every field of `Cluster` was public, and was changed from 135 places. So each place had to
know what else to change. For example, five places in three files had to remember to ask for a repair
when a copy or a worker went.

## What changed

The folders are now [layers](../ARCHITECTURE.md#the-leaders-layers), and `tests/layers.rs` fails if
one names a higher one. It also refuses an `impl Cluster` outside `cluster/`. That was how the circle
had hidden: the jobs called a method of `Cluster` that the attachments defined, and the attachments
called the jobs.

| the circle went through | now |
|---|---|
| attachments, which stalled jobs | They return the stalls, and the leader passes them on. |
| the demands for files, which `Cluster` held | It holds only the fact that a worker lacks a file. |
| `authorize`, which took the whole cluster | It takes the four facts that it judges by. |
| pending uploads, repair and replicas in `data/` | They are in `cluster/`, with the tables that they change. |

**`Cluster`'s fields are private.** We considered a method for each question that the layers above
ask. The policies alone ask dozens, and each would have been one line that passes the question on. So
five tables can be read through shared references, and every change is an operation with a name, such
as `end_session`, `close_flow` or `note_failure`. The operations took over the code in `leader/` that
kept the tables in step, and the leader is left with dispatching.

**The tuning numbers** are constants in `tuning.rs`. A struct would let a sweep vary them without a
build, but it would have to be passed to the slot table and to every policy, and nothing needs that
yet. The terms of a lease stay beside the argument that depends on them, and the limits on requests
stay beside their checks.

**"Probe" meant four things.** It now means only `sluice probe`. The others are a reachability check,
a pilot split and the sync timer.

## What went

- **`on_demand.rs`.** Attachments and on-demand files each had their own table of broadcasts, their
  own pins and their own stalls. Now a file has one delivery, and the two kinds differ only in who
  wants it. An on-demand file also moves on as soon as a hop ends, where it used to wait for a tick.
- **Findings about a worker in three files.** They are now one `WorkerHealth`, which only `health.rs`
  can change. `is_healthy` was true of a sick worker, so it is now `can_work`.
- **Two programs that were each written for one measurement,** of TLS on loopback and of a thousand
  sessions. The lab's benchmarks now measure both on the real engine.
- **Repeated set-up:** three ways to run `variants` in the benchmarks of one machine, and the tests'
  copies of a worker's inventory.
- **In a later pass:** the simulator's eleven kinds of run, which were eleven functions, two of the tests'
  three allocators, the executor's copy of `MapResult`, and three of the four installers of Python packages.

## What stayed

- **`Attachment` and `OnDemand` are still two types in the protocol.** One is a single block that is
  uploaded before the submission and read into memory. The other is named by its hash, has many
  blocks, may never be uploaded, and ends in the worker's cache. One type would have had two halves
  with only a name in common.
- **Whether a worker seems hung** is still noted for each job. A task that hangs may be its job's
  fault, and must not count against the worker in other jobs for longer than its quarantine.
- **Downloads and exports** keep their own loops. One orders transfers and the other races tasks.
- **`kmers` keeps its reader of BGZF,** since sharing that of `variants` would save about ten lines.

## The rival strategies

The simpler ways to share input out were once values of `sluice run --strategy`. They now implement
the trait `Strategy` in the simulator's crate, which the lab uses too, and see a job only through the
ten questions of `JobView`. The shipped scheduler has Sluice's own strategy alone.

We first left them where they were, because the fault tests use them: equal shares make every worker
send to every other at once, and the torture test and the checker mix strategies in one cluster. A flag
on the lab's scheduler could not have mixed them, and a field in the job would have stayed in the
protocol. So the lab's scheduler reads the strategy from the job's token, as in `--token equal:7`, and
those tests keep their workloads. It is the shipped server with two other function pointers.

With the same tokens, and without the field, the simulator's hash was the same before and after the move
for 400 seeds of each of its eleven kinds of run. So were the times and transfers of `lab-nightly` and
`lab-congested` under all four strategies.

## How we know that nothing else changed

The simulator keeps a hash of every command and its time. It was the same before and after the
layering for 1,500 seeds of each of the eight kinds of run. The single delivery was a commit of its
own, because it changes the commands of jobs with attachments.

**A wrong guess.** We expected to save about 2,200 lines. By git's count, with tests and documents but
without `golden/`, **we removed 13.** The features of the same period added over 13,000.

There was less to find than we had thought. We had the compiler list every use of each public function,
field and variant in the workspace, and two functions had none. Most of what a search for repeated code
finds is the signatures of traits' methods. Two more rewrites, of the lab's parser of faults and of the
commands that edit data sets, would have saved a few dozen lines and read no better, so we dropped them.

| change | added | removed | net |
|---|---|---|---|
| the layers: operations, read-only views, their test and the headers of new files | 2,272 | 1,803 | +469 |
| the two loops, and the check of the leader's work | 297 | 67 | +230 |
| the strategies' trait, and dividing the map stage's file | 780 | 664 | +116 |
| one table of benchmarks (its files' share of `1089ffc`) | 150 | 54 | +96 |
| one delivery of files; one type for a stage, a wave and an attempt | 1,852 | 1,899 | −47 |
| one driver for the tests; one harness for benchmarks, less two programs | 675 | 1,062 | −387 |
| the pass that we took for the last | 568 | 969 | −401 |
| the rival strategies leave the scheduler | 446 | 298 | +148 |
| the client's three ways to abort and its forwarding methods; the lab's unused flags | 167 | 342 | −175 |
| a table of metrics; set-up that only passed its arguments on | 83 | 177 | −94 |
| the lab's flags again: nothing in the tree used them, but its users do | 45 | 13 | +32 |
