# `--groups` took S001 for a misspelt S010

**Found by** an independent test of the clients.

**How it showed.** A table lacked S010 and had S001, who was not counted. The question was refused. df2fab9d answered it.

**Cause.** The search for misspellings dropped every zero of a name.

**Fix.** It drops only the leading zeros of each number, and takes the letter O for a zero.

**Test.** `only_leading_zeros_leave_a_name_alike`.
