"""Six floods at once, each within the limits, at a primary with a heap of 512 MiB (or HEAP), for 60 s.

--control: only the flood of large answers.
"""
import random, socket, threading
from rig import *

HEAP = os.environ.get("HEAP", "512m")
SCALE = 2 if HEAP == "1g" else 1


def test(c):
    c.up().make_primary(0)
    for b in range(0, 64, 4):
        c.must_write(0, [{"put": {"id": "big%d" % i, "title": "big", "image": os.urandom(480000).hex()}} for i in range(b, b + 4)])
    end, held = time.time() + 60, []
    chinese = lambda: "".join(chr(0x4e00 + random.randrange(20000)) for _ in range(100000))
    swelling = lines([{"put": {"id": "z%d" % i, "description": chinese()}} for i in range(7 * SCALE)])
    largest = lines([{"put": {"id": "l%d" % i, "image": os.urandom(500000).hex()}} for i in range(32)])
    waiting = json.dumps({"at": 10 ** 9, "wait_ms": 60000, "filter": {"id": ["i%d" % i for i in range(10000)]}})

    def repeat(action):
        while time.time() < end and not c.dead():
            action()
            time.sleep(0.05)

    def hold(text, count):
        for _ in range(count):
            try:
                held.append(socket.create_connection(("127.0.0.1", c.port(0)), timeout=5))
                held[-1].sendall(text.encode())
            except OSError:
                return

    def post(path, body):
        return "POST %s HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s" % (path, len(body), body)

    floods = [(repeat, lambda: c.search(0, {"q": "big", "limit": 62}))] * 3
    if not CONTROL:
        floods += [(repeat, lambda: c.write(0, swelling))] * 4 + [(repeat, lambda: c.write(0, largest))] * 2
        floods += [(hold, post("/v1/export", "{}"), 64), (hold, post("/v1/search", waiting), 100),
                   (hold, "GET /v1/search?q=%s HTTP/1.1\r\nA: %s\r\nB: b" % ("q" * 16000, "a" * 32000), 3200 * SCALE)]
    for flood in floods:
        threading.Thread(target=flood[0], args=flood[1:], daemon=True).start()
    while time.time() < end and not c.dead():
        time.sleep(1)
    c.tails(2)
    return bool(c.dead()), "heap %s, %d sockets held; ended: %s" % (HEAP, len(held), c.dead())


import resource
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run(Cluster(heap=HEAP), test)
