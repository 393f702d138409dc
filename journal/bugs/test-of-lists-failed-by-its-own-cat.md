# A test of region lists failed by its own `cat`

CI found it, on eight busy cores. The tests of lists pipe each list into every command, also into those that name it as a file and never read their input. Once the command ended before `cat` had started, which then died of
SIGPIPE, and `pipefail` failed the line although the answer was right.

The list still comes through a pipe, but from a substitution, whose status does not count.
