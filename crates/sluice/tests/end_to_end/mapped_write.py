"""Usage: mapped_write.py FOLDER OPTION...

Rewrites a file through a mapping while a job reads it, and prints the job's error or else the words that it saw.
"""

import contextlib, glob, mmap, os, pathlib, subprocess, sys, tempfile, time

LINES = 1 << 21
with tempfile.NamedTemporaryFile(dir=sys.argv[1]) as text:
    text.truncate(4 * LINES)
    mapping = mmap.mmap(text.fileno(), 0)
    mapping[:] = b"old\n" * LINES
    time.sleep(0.1)
    # A mapper that reads the old word waits, in its sandbox, for as long as a file of this name is in its working folder.
    gate = "gate-" + os.path.basename(text.name)
    mapper = f"read word; echo $word; [ $word = new ] || touch {gate}; while [ -e {gate} ]; do sleep 0.1; done; cat >/dev/null"
    command = ["sluice", "run", "stream", *sys.argv[2:], "--split-size=1MiB", "--mapper", mapper, "--overwrite", "-o", "out", text.name]
    job = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    is_written = False
    while job.poll() is None:
        for path in glob.glob(f"/proc/[0-9]*/cwd/{gate}"):
            if not is_written and os.path.isfile(path):
                mapping[:], is_written = b"new\n" * LINES, True
            with contextlib.suppress(OSError):
                os.unlink(path)
        time.sleep(0.1)
    said = job.communicate()[0]
assert is_written, said
print(said if job.returncode else {word for part in pathlib.Path("out").glob("part-*") for word in part.read_text().split()})
