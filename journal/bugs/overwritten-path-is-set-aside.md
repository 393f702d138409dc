# A counted file that was overwritten at its path was set aside

**Found by** reading, and then shown by a test.

**How it showed.** A job over paths counted a file. The file was overwritten by a damaged one, and the next job with `--set-aside-bad-files` committed without that sample.

**Cause.** An output knew its files only by keys that stand for their contents. A data set remembers which names were replaced, but nothing did so for paths.

**Fix.** An output also keeps a short hash of each file's name. Outputs of earlier releases have none, so there a bad file is not set aside if the last output has lost any file.

**Test.** `nor_is_one_that_has_been_overwritten_at_its_path`.
