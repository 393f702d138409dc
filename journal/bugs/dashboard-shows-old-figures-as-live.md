# The dashboard showed old figures as live

**How it showed.** An independent test of the dashboard in Chromium saw "2 s left" without a quorum, "no leader" for a revoked credential, a delivery of 45 ms for one of 0.82 s, and the previous job with its Cancel button under `#job-999`.

**Cause.** The page replaced the text of every 503, and the link made a 503 of every error. Nothing was marked until a request had failed, and then only the main area. An ended job was never asked about again.

**Fix.** The page prints the cause that it is given. After 2.5 s without an answer it dates its figures and withdraws all estimates. It asks about an ended job every five seconds, and keeps charts that the leader has lost.

**Test.** `old_figures_are_marked_and_the_page_names_the_cause`, and `the_page_goes_on_asking_after_the_commit`.

**Cost.** An open page fetches an ended job's trace every five seconds.
