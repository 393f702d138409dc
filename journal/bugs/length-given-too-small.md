# A file whose length was given too small was cut short

**How it showed.** A file system in user space gave the length of a file of 500 kB as 100 bytes. `run` counted those 100 bytes, with status 0.

**Cause.** Only [a length of 0](file-without-a-length-is-stored-empty.md) was doubted.

**Fix.** The client that lists a file, and the worker that adopts one, try to read a byte at its stated end. If they get one, and the length is still the same, they refuse the file (`hidden_content`).

**Test.** `a_file_whose_length_is_given_too_small_is_not_cut_short`, for a run, an upload and an adoption.

**Cost.** The client opens each file once more, and each listing makes one read that returns nothing.

**Left.** Where the kernel itself ends every read at the stated length, no program sees more, and the answer is that of `cat`. What an earlier build has uploaded or adopted stays as it is.
