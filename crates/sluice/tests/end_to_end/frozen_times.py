"""Usage: frozen_times.py FILE FOLDER COMMAND

Runs the command while the folder shows the file through FUSE, with times that never move. So does a
network file system while another machine writes through a mapping. The structures are those of fuse(4).

$ON_OPEN is a command that runs whenever the file is opened. $LENGTH is given as its length, whatever it holds.
If $THAWED is set, the times do move. There is never a time of birth.
"""

import ctypes, errno, os, struct, subprocess, sys, threading

LOOKUP, FORGET, GETATTR, OPEN, READ, STATFS, RELEASE, FSYNC = 1, 2, 3, 14, 15, 17, 18, 20
INIT, INTERRUPT, BATCH_FORGET = 26, 36, 42
FOLDER, FILE = 1, 2
DIRECT_IO = 1

source, point, command = sys.argv[1:]
device = os.open("/dev/fuse", os.O_RDWR)
options = f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()
assert ctypes.CDLL(None).mount(b"frozen", point.encode(), b"fuse", 0, options) == 0, "cannot mount"


def attributes(node):
    mode, size = (0o40755, 0) if node == FOLDER else (0o100644, int(os.environ.get("LENGTH", os.path.getsize(source))))
    time = int(os.path.getmtime(source)) if "THAWED" in os.environ else 10**9
    return struct.pack("6Q10I", node, size, 0, *[time] * 3, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)


def answer(kind, node, body):
    """The bytes of a reply, or the number of an error."""
    if kind == INIT:
        return struct.pack("4I2HI", 7, 22, 0, 0, 0, 0, 4096)
    if kind == LOOKUP:
        is_there = body.rstrip(b"\0").decode() == os.path.basename(source)
        return struct.pack("Q32x", FILE) + attributes(FILE) if is_there else errno.ENOENT
    if kind == GETATTR:
        return bytes(16) + attributes(node)
    if kind == OPEN:
        subprocess.run(os.environ.get("ON_OPEN", ""), shell=True)
        return struct.pack("QI4x", 0, DIRECT_IO if "LENGTH" in os.environ else 0)
    if kind == READ:
        _, offset, size = struct.unpack_from("QQI", body)
        with open(source, "rb") as file:
            return os.pread(file.fileno(), size, offset)
    return {STATFS: bytes(80), RELEASE: b"", FSYNC: b""}.get(kind, errno.ENOSYS)


def serve():
    while True:
        request = os.read(device, 1 << 20)
        _, kind, number, node = struct.unpack_from("IIQQ", request)
        if kind not in (FORGET, INTERRUPT, BATCH_FORGET):
            reply = answer(kind, node, request[40:])
            error, reply = (reply, b"") if isinstance(reply, int) else (0, reply)
            try:
                os.write(device, struct.pack("IiQ", 16 + len(reply), -error, number) + reply)
            except FileNotFoundError:
                pass  # Whoever asked has gone.


threading.Thread(target=serve, daemon=True).start()
os._exit(subprocess.run(["sh", "-ec", command]).returncode)
