# Tests lower the thresholds

## The problem

Much code runs only at size: a band that ends within a window, samples that are shared out among threads, a question in several pages, a layer in several packs.
Two bugs that stopped nights hid behind thresholds of 2,048 samples and 4 MiB. The model's cases have a few samples, and so never came there.

## The options

| Option | Why, or why not |
|---|---|
| A test at full size for each threshold. | Each takes many seconds, and tries one threshold with one input. |
| `cfg!(test)`, as a few constants have it. | It reaches only a crate's own unit tests, and not the program. |
| A cargo feature. | CI would build everything twice, and test another program than it ships. |
| One variable of the environment, which each process reads once. | Chosen. Executors inherit it, and any existing test can be run under it. |

A `Threshold` (`mapreduce/src/threshold.rs`) has a usual value and a low one. Those of the store's batches, the reduce, the summaries, the formats, the questions and the folder are such.
Two model tests run with them lowered, and an end-to-end test compares thirteen answers of a folder, its import and that one's export with those under the usual values.
To run any other test so, set `SLUICE_TEST_LOW_THRESHOLDS=1`. One that has large input may then take too long.

## What it found

Nothing. Under the low values, nine model tests passed on three seeds each, and so did 43 end-to-end tests of questions, formats, sites and exports.
A further one ran out of time, since it asks about more alleles than a request holds, and then did so in pages of 32 bytes.

## What is left

The crates that do no I/O read no environment, so the thresholds of the catalog, the leader and the protocol cannot be lowered in this way. A log must also replay alike on every scheduler.
Those of the comparison of reads are not lowered either, and the independent checker does not set the variable.
