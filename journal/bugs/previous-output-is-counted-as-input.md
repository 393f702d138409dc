# The output that an overwrite had put aside was counted as input

**How it showed.** An independent test of input counted the folder above two outputs, of which one had been overwritten. Its old records came back.

**Cause.** Folders were judged by their names alone.

**Fix.** A subfolder that has such a name and the receipt of an overwrite is passed over: by path, in an adoption and on S3. `DIR.kept-*` now has a receipt too. A random name without one is refused, since a killed command or the user may have made it.

**Test.** `what_an_overwrite_has_put_aside_is_input_only_if_it_is_named`.

**Cost.** A `DIR.kept-*` of an earlier release must be moved before the folder above is read.
