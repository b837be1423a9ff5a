"""A small stand-in for S3 on loopback, with dummy credentials. Each command has an access key of its own, by which the hooks know it."""
import email.utils
import hashlib
import http.server
import threading
import time
import urllib.parse

from .case import PORT, say
from .listings import puts

URL, OBJECTS = "s3://backups/shop", {}
HOOKS = {"before": lambda who, method, key: None, "loses_answer": lambda key: False,
         "refuses_put": lambda headers: False, "loses_put_answer": lambda headers: False}


class Store(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", headers=()):
        self.send_response(status)
        for name, value in {**dict(headers), "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def key(self):
        return urllib.parse.unquote(self.path.partition("?")[0].removeprefix("/backups").lstrip("/"))

    def body(self):
        raw = self.rfile.read(int(self.headers["Content-Length"]))
        if "x-amz-decoded-content-length" not in self.headers:
            return raw
        whole = b""
        while size := int(raw.partition(b";")[0], 16):
            raw = raw.partition(b"\r\n")[2]
            whole, raw = whole + raw[:size], raw[size + 2:]
        return whole

    def before(self):
        HOOKS["before"](self.headers["Authorization"].split("Credential=")[1].split("/")[0], self.command, self.key())

    def do_PUT(self):
        body = self.body()
        self.before()
        if HOOKS["refuses_put"](self.headers):
            return self.reply(400, b"<Error><Code>InvalidRequest</Code></Error>")
        old = OBJECTS.get(self.key())
        if self.headers["If-Match"] and not old:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        tag = old and old[1]["ETag"]
        if (self.headers["If-None-Match"] and old) or self.headers["If-Match"] not in (None, tag):
            return self.reply(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        headers = {name: value for name, value in self.headers.items() if name.lower().startswith("x-amz-meta-")}
        headers |= {"ETag": f'"{hashlib.md5(body).hexdigest()}"', "Last-Modified": email.utils.formatdate(usegmt=True)}
        OBJECTS[self.key()] = bytearray(body), headers
        if HOOKS["loses_put_answer"](self.headers):
            self.close_connection = True
        else:
            self.reply(200, headers={"ETag": headers["ETag"]})

    def do_GET(self):
        self.before()
        if "?uploads" in self.path:
            return self.reply(200, b"<ListMultipartUploadsResult/>")
        if not self.key():
            keys = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in sorted(OBJECTS))
            return self.reply(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{keys}</ListBucketResult>".encode())
        if self.key() not in OBJECTS:
            return self.reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        body, headers = OBJECTS[self.key()]
        if not self.headers["Range"]:
            return self.reply(200, body, headers)
        first, last = self.headers["Range"].removeprefix("bytes=").split("-")
        self.reply(206, body[int(first):int(last or len(body)) + 1], headers)

    do_HEAD = do_GET

    def do_DELETE(self):
        self.before()
        old = OBJECTS.get(self.key())
        if old and self.headers["If-Match"] not in (None, old[1]["ETag"]):
            return self.reply(412, b"<Error><Code>PreconditionFailed</Code></Error>")
        OBJECTS.pop(self.key(), None)
        if HOOKS["loses_answer"](self.key()):
            self.close_connection = True
        else:
            self.reply(204)


def start_store():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 75), Store)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def begin(c, who, *args):
    endpoint = "http://127.0.0.1:%d" % (PORT + 75)
    c.slot(who)
    c.spawn(who, args, {"AWS_ENDPOINT_URL": endpoint, "AWS_ENDPOINT_URL_S3": endpoint, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": who,
                        "AWS_SECRET_ACCESS_KEY": "dummy", "AWS_SESSION_TOKEN": "", "AWS_EC2_METADATA_DISABLED": "true",
                        "AWS_CONFIG_FILE": c.path("none"), "AWS_SHARED_CREDENTIALS_FILE": c.path("none")})


def end(c, who):
    code, out = c.procs[who].wait(120), " ".join(x for x in c.log(who).splitlines() if not x.startswith("WARNING"))
    say(who, "->", code, out[-330:])
    return code, out


def run(c, who, *args):
    begin(c, who, *args)
    return end(c, who)


def take(c, node):
    return "backup", "take", "--to", c.to(node), "--dir", URL, "--keep", 1


def relist(c, node, title):
    """Replaces every listing, so that the next backup shares no segment with the last."""
    c.write(node, puts("a", 5000, description=title))
    time.sleep(1)


VERIFY = "backup", "verify", "--dir", URL
