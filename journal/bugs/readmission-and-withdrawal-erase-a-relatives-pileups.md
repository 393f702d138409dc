# A readmission and a withdrawal erased a third person's pileups

**Found by** an independent test of carving.

**How it showed.** An archived file had three people. One was withdrawn and readmitted, and a second was withdrawn. The third one's last pileups were unlinked.

**Cause.** The store kept no original that both lacked somebody whom the file needs and had somebody who must go.

**Fix.** It keeps that original and carves the second person out of it. The result serves once the first is withdrawn again.
The carve takes both for withdrawn. A first try did not, and no night accepted the member that it made.

**Test.** `a_relative_keeps_her_pileups_when_one_is_readmitted_and_another_withdraws`.

**Cost.** One more carve. While the first person stays readmitted, a night still needs the file.
