# `command tool && next` hid the tool's failure from `stream`

**Found by** an independent test of `stream`.

**Cause.** The watch took status 1 of `command` for the "no" of `command -v`, whatever followed. It did the same for any program whose name ends in `grep`.

**Fix.** `command` and `builtin` are taken off before a command is judged, and the searches are listed by name.

**Test.** `only_a_search_says_no_with_its_status_however_it_is_called`.
