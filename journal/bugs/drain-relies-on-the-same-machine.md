# A worker was drained though its machine had the only copy of an adopted file

**How it showed.** Two workers of one machine had the same root, and so both listed one adopted file. `data ls` rightly showed one copy. Yet
one of them was shown as `drained`, after which the guide says that it can be switched off with no loss.

**Cause.** Any other worker's copy would do, wherever that worker ran.

**Fix.** The copy must be on another machine.

**Test.** `an_adopted_copy_on_the_same_machine_does_not_let_a_worker_be_drained`.

**Cost.** Such a worker stays `draining` even if only its own disk is to go, and the other copy is on a second disk of that machine.
