# An interrupted export printed a panic

An independent test of exports and imports interrupted one. Its calls to the cluster run on a thread of their own, which went on using timers while the runtime was shut down.

The command now ends those calls and waits for them first.

`an_export_that_is_interrupted_while_it_waits_for_the_cluster_does_not_panic` covers it.
