# After the .deb, the installer no longer upgraded its own program

**How it showed.** An independent tester of the operator's tools put the `.deb` on a machine that the installer had set up. From then on
both reported success, and the nodes went on running the old program.

**Cause.** The installer left the program to the package wherever that was installed. But its own earlier units, in `/etc`, hide the
package's, and start `/usr/local/bin/sluice`.

**Fix.** The installer replaces the program and the units for as long as a unit in `/etc` starts that program. The package warns
that its program is not in use, and says how to change that. It deletes nothing, since those files are not its own.

**Test.** `deploy/systemd/test-installer.sh`.

**Attack.** Another independent tester ran the last release's installer, a real `.deb` and the new installer in turn. The program was upgraded, but a unit that had been edited was overwritten.
A unit that differs is now kept under a numbered name, as settings are.

**Cost.** None.
