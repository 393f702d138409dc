# A long deletion killed workers

**How it showed.** Three reads that delete 500 million bases aborted every worker that had 1 GB, when their row was rendered as
Parquet.

**Cause.** The row was held three times over, inside the worker.

**Fix.** [Rendering runs in an executor](delivery-cannot-be-stopped.md), which has a limit on its memory and dies alone. If
neither holder can render a part, the client does.

**Test.** `a_row_that_is_too_large_to_render_takes_no_worker_down`.
