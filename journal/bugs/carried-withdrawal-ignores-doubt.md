# A carried withdrawal took reads of which nobody knew whose they were

An independent test of the operator's tools found three ways. A trial's sheet had disputed two headers on the cluster, a restore had lost a relabel, or the true owner's file had been dropped. Each time another person's reads were erased.

The receiver withdrew by name, as if confirmed, and looked for disputes only among the holders of present files. It now weighs former files too, and refuses for a lane in doubt (`folder/src/carrying/proof.rs`).

`a_withdrawal_by_the_headers_does_not_reach_a_data_set_that_doubts_them` shows the first.
