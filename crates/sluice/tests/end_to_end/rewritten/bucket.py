"""Serves the folder `bucket` as S3 would, and refuses as the file `mode` says."""

import hashlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, unquote, urlsplit

BUCKET = Path("bucket")
TO_ALL = {
    "denied": (403, "AccessDenied"),
    "names-the-denial": (403, "AccessDenied", "not authorized to perform: s3:GetObject"),
    "expired": (403, "InvalidAccessKeyId"),
    "overloaded": (503, "SlowDown"),
}


def etag(path):
    return f'"{hashlib.md5(path.read_bytes()).hexdigest()}"'


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def answer(self, status, body, headers=()):
        self.send_response(status)
        for name, value in [("Content-Length", len(body)), *headers]:
            self.send_header(name, str(value))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def refuse(self, status, code, message=""):
        body = f"<Error><Code>{code}</Code><Message>{message}</Message></Error>"
        self.answer(status, body.encode())

    def list(self, prefix):
        rows = ""
        for path in sorted(BUCKET.rglob("*.sam")):
            key = str(path.relative_to(BUCKET))
            if key.startswith(prefix):
                rows += (
                    f"<Contents><Key>{key}</Key><Size>{path.stat().st_size}</Size>"
                    f"<ETag>{etag(path)}</ETag>"
                    "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>"
                )
        page = f"<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>"
        self.answer(200, page.encode())

    def read(self, path):
        body = path.read_bytes()
        headers = [("ETag", etag(path)), ("Last-Modified", "Mon, 01 Jan 2024 00:00:00 GMT")]
        if self.headers.get("If-Match", etag(path)) != etag(path):
            self.refuse(412, "PreconditionFailed")
        elif "Range" in self.headers:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            last = min(last, len(body) - 1)
            headers.append(("Content-Range", f"bytes {first}-{last}/{len(body)}"))
            self.answer(206, body[first : last + 1], headers)
        else:
            self.answer(200, body, headers)

    def do_GET(self):
        mode = Path("mode").read_text()
        url = urlsplit(self.path)
        query = dict(parse_qsl(url.query))
        path = BUCKET / unquote(url.path).lstrip("/").partition("/")[2]
        if mode in TO_ALL:
            self.refuse(*TO_ALL[mode])
        elif "list-type" in query and mode in ("sound", "lists-prefix"):
            self.list(query.get("prefix", ""))
        elif path.is_file():
            self.read(path)
        elif mode == "sound":
            self.refuse(404, "NoSuchKey")
        elif mode == "names-the-right":
            self.refuse(403, "AccessDenied", "not authorized to perform: s3:ListBucket")
        else:
            self.refuse(403, "AccessDenied")

    do_HEAD = do_GET


server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
server.handle_error = lambda *_: None
Path("port.draft").write_text(str(server.server_port))
Path("port.draft").rename("port")
server.serve_forever()
