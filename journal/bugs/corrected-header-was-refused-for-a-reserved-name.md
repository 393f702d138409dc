# A corrected header stopped the nights after a swap and a withdrawal

**Found by** an independent run of `make test-years`, in its chapter `mix-up`.

**How it showed.** Two files had each other's name, and she withdrew. His file was replaced by one with his own name. Every night without a sheet was refused.

**Cause.** Her file's header had his name, so that [was reserved](withdrawn-person-returned-under-another-name.md).

**Fix.** A lane needs no line if the earlier files of its file's name were settled as that very sample's and nobody else's. Any other file with that name in its header is still refused, since it may be a late lane of hers.

**Cost.** Her reads would be counted as his if they came anew under both his file's name and his own.

**Test.** `a_corrected_header_needs_no_line_though_a_withdrawn_persons_file_had_that_name`.
