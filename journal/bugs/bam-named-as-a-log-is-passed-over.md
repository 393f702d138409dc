# A BAM file that was named as a log was passed over

**Found by** a lead from an independent test.

**How it showed.** A BAM file named `o.log` in an input folder was neither read nor refused.

**Cause.** Logs, dictionaries and interval lists can begin as SAM does, so they were judged by their names alone.

**Fix.** `variants` looks at their start too, and refuses the folder for BAM or CRAM, which no text can be taken for. That costs one small read for each such file.

**Test.** `a_file_is_judged_by_its_name_and_else_by_its_content`.
