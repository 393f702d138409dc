# Java lacked its settings in the sandbox

**How it showed.** `java File.java` failed as a mapper, with a long trace. It did so in the last release too.

**Cause.** Debian keeps `java.security` and other settings in `/etc/java-17-openjdk`, and the sandbox shows very little of `/etc`.

**Fix.** It shows what is in `/etc/java-*`, read-only, except for the settings of remote management, which can hold passwords.

**Test.** `java_runs_a_source_file_as_it_does_outside`, where a JDK is installed.

**Cost.** About ten more mounts for each command and each version of Java.

**Left.** Other distributions' folders, such as `/etc/java` and `/etc/crypto-policies`, are not shown, since none was at hand to try.
