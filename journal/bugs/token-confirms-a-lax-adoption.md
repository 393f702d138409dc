# The token of a lax adoption confirmed a strict one

**How it showed.** `data adopt` with the token of one that had `--trust-copies` exited 0, although no copy had been compared. So it did with the
token of one that had left a worker out with `--allow-absent`.

**Cause.** A repeat was judged by the files that it found, and not by its options.

**Fix.** It is refused unless the data set was made as it asks: hashed or trusted, and with no worker left out if it allows none.

**Test.** `a_token_does_not_pass_a_lax_adoption_off_as_a_strict_one`.

**Cost.** None.
