# A transfer could start over for ever

**How it showed.** It was found by reading, and then shown in the slot table alone. A transfer is reset again and again while its receiver lags by more than the
sender keeps, as behind a buffering proxy. It was never given up.

**Cause.** Such a transfer must begin again at its first byte. It then forgot how far it had come, so the same bytes counted as progress, and that cleared its failures.

**Fix.** A batch remembers the furthest that it had got before any new start. After three new starts in a row that gained no more than a sixteenth of its size,
it is handed back as unreachable, and its owner finds another way. The tries between two starts are judged as before, since a sound transfer may need many to regain its ground.

**Test.** `a_transfer_starts_over_only_for_as_long_as_it_gets_further` in `coordinator`. The tests beside it now wait for a grant for a limited time.

**Cost.** None.

**Left.** Nothing.
