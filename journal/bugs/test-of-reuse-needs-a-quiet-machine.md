# A test of reuse after a first night needed a quiet machine

**How it showed.** `later_nights_reuse_the_first_before_and_after_its_copies_are_compared` found 5.2 of 6.2 MB reused. With 80 copies of the test
at once, it failed in 79 of 320 runs, and in 15 of 160 on commit 7f6023c8.

**Cause.** The test was wrong. When a holder is slow, another worker reads part of its file across the switch. That worker has no copy by which to tell
later that the file has changed, so it keeps no pileup. In 100 further runs, each that failed had such reads in its first night, or had mapped a split again.

**Fix.** The test checks the answer of its first night, and sets its scene anew if that night's report shows either. It then asks, as before, that
both later nights reuse every byte. Those are never repeated.

**Test.** That one, which then passed 240 of 240 runs, 80 at once. An independent reader found it as strict. Why a split that is mapped again can cost a pileup was not traced.
