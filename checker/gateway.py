"""An S3 store on loopback that checks no signatures, behind a gateway that can hold or refuse requests."""

import contextlib
import glob
import http.client
import http.server
import os
import socket
import subprocess
import threading
import time
from pathlib import Path

WEED = Path(__file__).resolve().parents[1] / "target/python/bin/weed"


class Store:
    def __init__(self, port):
        self.port = port

    def ask(self, method, path, body=None, headers=None):
        """Returns the status, the headers and the body of the store's answer."""
        address = ("127.0.0.1", self.port)
        with contextlib.closing(http.client.HTTPConnection(*address, timeout=60)) as connection:
            connection.request(method, path, body, headers or {})
            answer = connection.getresponse()
            return answer.status, answer.getheaders(), answer.read()

    def has(self, path):
        return self.ask("HEAD", path)[0] == 200

    def make_bucket(self):
        with contextlib.suppress(OSError):
            self.ask("PUT", "/lab")
            return self.ask("PUT", "/lab/ready", b"ready")[0] == 200


@contextlib.contextmanager
def store(folder, intercept):
    """Yields a store with the bucket `lab`. Commands that are started meanwhile reach it through
    `intercept(request_line, pass_on)`, which returns an answer as `pass_on()` does."""
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(8)]
        ports = [it.getsockname()[1] for it in sockets]
    services = ["master", "volume", "filer", "s3"]
    flags = [f"-{service}.port{kind}" for service in services for kind in ["", ".grpc"]]
    server = """server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.peers=none
        -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=64
        -volume.minFreeSpace=0 -s3 -s3.port.iceberg=0 -s3.port.lance=0""".split()
    server += [f"{flag}={port}" for flag, port in zip(flags, ports)]
    behind = Store(ports[6])

    class Gateway(http.server.BaseHTTPRequestHandler):
        def answer(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {k: v for k, v in self.headers.items() if k.lower() != "authorization"}
            path, _, query = self.path.partition("?")
            query = "&".join(it for it in query.split("&") if not it.startswith("X-Amz-"))
            path += "?" + query if query else ""
            status, headers_back, body_back = intercept(
                f"{self.command} {path}", lambda: behind.ask(self.command, path, body, headers)
            )
            with contextlib.suppress(OSError):
                self.send_response_only(status)
                for name, value in headers_back:
                    if name.lower() != "transfer-encoding":
                        self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body_back)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

    os.makedirs(folder)
    with open(f"{folder}/log", "w") as log:
        # With keys among its variables, the server would ask for signatures.
        weed = subprocess.Popen([WEED, *server], cwd=folder, env={}, stdout=log, stderr=log)
    try:
        deadline = time.monotonic() + 180
        while not behind.make_bucket():
            if weed.poll() is not None or time.monotonic() > deadline:
                raise RuntimeError("the S3 server did not start")
            time.sleep(0.2)
        gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        os.environ.update(
            AWS_ENDPOINT_URL=f"http://127.0.0.1:{gateway.server_port}",
            AWS_ACCESS_KEY_ID="key",
            AWS_SECRET_ACCESS_KEY="secret",
            AWS_METADATA_ENDPOINT="http://127.0.0.1:1",
        )
        yield behind
    finally:
        weed.kill()
        weed.wait()
        # It puts its sockets in /tmp, whatever it is told.
        for port in ports:
            for path in glob.glob(f"/tmp/seaweedfs-*-{port}.sock"):
                os.remove(path)
