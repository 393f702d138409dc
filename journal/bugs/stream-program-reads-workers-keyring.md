# A stream program read the worker's keyring

**How it showed.** A mapper read a key from the worker's session keyring, and could add keys that outlived its job.

**Cause.** Keyrings are inherited, and belong to no namespace.

**Fix.** A seccomp filter makes the three calls of the keyrings fail as if the kernel lacked them, on x86 and ARM.

**Test.** `a_command_has_no_keyring_and_no_memory_that_is_a_file`.
