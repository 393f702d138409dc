# A withdrawal left the outputs of version 4

**Found by** an independent test of the operator's tools.

**How it showed.** They were said to have her name "from other input", and `--outputs` left them with status 0.

**Cause.** Version 4 keyed an output's files by name and content. Later ones add the owner, so none matched.

**Fix.** The tracing of files tries the old key too. Reuse does not.

**Test.** `a_withdrawal_removes_the_outputs_of_version_4`.
