# Upgrades, packages and the pinned toolchain

## Workers that count differently

**Problem.** Two releases can speak one protocol and give different results. In the middle of an upgrade, one
output could mix the two, and no checksum would notice.

- *Hash the job's source.* Nobody can forget it, but every release would differ, so no job could ever
  run through an upgrade.
- *Let a worker with other code fail the task.* One stale machine that came back would fail the nightly job.
- *Number the revisions by hand, and schedule by them.* We chose this. To one job, a worker of another
  revision looks like a drained one: it is given no task, and its input is read remotely. It may still hold
  copies. The price is that an author can forget to raise the number.

In the simulator, 10,000 seeds pass in which up to all but two workers change revision under faults.
Without the check, 185 of 200 seeds give such a worker a task.

## A second build for the test

A cargo feature would put test code in the product, and a stored patch would soon stop applying. So a script
copies the tree and makes eight edits with `sed`, each of which must match. It also changes the version number,
which lets cargo keep both builds in one folder and share all dependencies. Our own crates are compiled
without optimization. On a busy 32-core machine the second build took about 20 s, and the two tests 12 s.

The first draft paused the workers to keep a job from ending before a node was replaced, which depended on
speed. Now the job asks for three copies while the third worker is drained, so it cannot commit.

## Packages

maturin would compile the program again with other features, and would make the plain Python client need
Rust. We build the client's wheel as before, and add the program with the `wheel` tool. The platform tag
comes from the symbols that the program uses. Each package has about 10 MB. The `.deb` is tested in an overlay of the
machine's root without a running systemd, so its units are verified but not started.

## An older glibc

Built on Debian 12, the wheel needed glibc 2.34, and pip refused it on Rocky 8, which has 2.28.

| option | verdict |
|---|---|
| Link glibc statically | A static program looks host names up through the machine's own NSS modules, which need not match it. Not built. |
| musl | It has another allocator and another `memcpy`, so nothing that we measured would hold. Not built. |
| Compile with GCC, and link with Zig | It works, but uses the build machine's headers, so a newer machine may ask for newer symbols. |
| **Compile and link with Zig,** through `cargo-zigbuild` | It has the old glibc's headers and symbols. |

On a busy machine, Zig's Clang seemed to make CRAM a third slower, and we went back to GCC. That was noise. These are CPU seconds
on one core of a quiet machine, medians of four alternating runs, with the same rows from all:

| | BAM, 600 MB | nanopore, CRAM 3.0 | 3.1 | htsjdk 5 |
|---|---|---|---|---|
| `cargo build` | 4.54 | 4.79 | 3.86 | 5.13 |
| GCC, linked by Zig | 4.58 | 4.64 | 3.84 | 5.11 |
| **Zig alone** | 4.54 | 4.18 | 3.79 | 5.29 |

`objdump` shows no version over 2.28, `auditwheel` gives the wheel the tag `manylinux_2_28`, and pip accepts it for that platform.
We had no system with glibc 2.28 to run it on.

## Setting up machines

Three machines with TLS took about 34 commands: credentials, two files of settings, and then copies, a package and three more
commands for each role on each machine.

- *Have `sluice` call ssh.* Sites differ in how they reach root, and some use Ansible or images.
- *A join token, as in kubeadm.* The schedulers would need the authority's key, which we keep off the cluster.
- *A folder for each machine.* It must be copied and then run, and holds the program once for each machine.
- *Print a shell script that holds everything.* We chose this. It is made when asked for, and any way to run a script will do.

The test makes three machines from network namespaces and overlays of the root, with a stand-in for `systemctl`. As on Debian, each
one's own name leads to loopback, so a scheduler must not listen only on the address that its peers know it by.

## The toolchain

With a `rust-toolchain.toml`, rustup tries to download `1.95.0` even where `stable` is that very release, so
every cargo command would fail without a network. The pin is therefore `rust-version`: `make` selects that
toolchain if it is installed, and linting and packaging refuse any other.

The licence check is a short script over `cargo metadata`. cargo-deny does more, but would have to be compiled on every
fresh machine, and the same script collects the notices that the packages must carry.

## Spans

The filter `[{job=7}]` matched nothing at first. It takes `7` for a number, and the span had recorded the id
as text. The spans of transfers are at the level `debug`, so by default none is made.
