# A test of ignored signals raced with the start of its own threads

CI found it, on eight cores at a load of over 100: `no_wait_fails_for_an_ignored_signal_that_another_thread_takes` counted one `EINTR`.

The test was wrong. Its child sent signals while the main thread was still starting the second waiter. The C library blocks all signals during that, and Linux drops an ignored signal only if the main thread does not
block it. So the first waiter was woken. Plain Python, outside any sandbox, gives the same `EINTR` if its main thread blocks signals, and none otherwise.

The child now waits until both threads have started. It sends the same hundred signals, and no wait may fail.
