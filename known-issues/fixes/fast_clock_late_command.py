"""`tessera set`, `schema add` and `handover` lie in a relay until the command has timed out. The operator then does otherwise, and the relay delivers.
The commands' machine has a clock that is 2 minutes fast (libfaketime). --control: a right clock. --slow: an hour slow.
The relay keeps its connection to the node when the client leaves, as HAProxy does by default."""
import rig, sys, glob, socket, threading, time, re
from rig import call
SKEW = "+0" if rig.CONTROL else "-1h" if "--slow" in sys.argv else "+2m"
def test():
    lib = glob.glob("/usr/lib*/*/faketime/libfaketimeMT.so.1")
    if not lib: raise RuntimeError("needs libfaketime")
    env = dict(rig.ENV, LD_PRELOAD=lib[0], FAKETIME=SKEW, FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    c = rig.Cluster(); first = c.primary()
    go = threading.Event(); server = socket.create_server(("127.0.0.1", rig.PORT + 40))
    def relay(client):
        node = socket.create_connection(("127.0.0.1", int(first["http"].split(":")[1])))
        def back():
            try:
                while data := node.recv(65536): client.sendall(data)
            except OSError: pass
        threading.Thread(target=back, daemon=True).start()
        while data := client.recv(65536):
            due = re.search(rb"Tessera-Deadline: (\d+)", data)
            if re.match(b"POST|PATCH", data) and not (due and int(due[1]) < time.time() * 1000): go.wait()
            node.sendall(data)
        time.sleep(10)
    def accept():
        while True: threading.Thread(target=relay, args=(server.accept()[0],), daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    def command(*args):
        done = rig.tessera(*args, "--to", "127.0.0.1:%d" % (rig.PORT + 40), env=env)
        print(args, "exit", done.returncode, done.stderr.strip()[:150])
    running = [threading.Thread(target=command, args=a) for a in (("set", "--keep-deletes", "10s"), ("schema", "add", "grams", "--type", "integer", "--no-wait"), ("handover",))]
    [t.start() for t in running]; [t.join() for t in running]
    c.run("set", "--keep-deletes", "48h", env=env)
    time.sleep(1); go.set(); time.sleep(6)
    config = call(c.address, "GET", "/v1/config")[1]
    late = {"set": config["limits"]["keep_deletes_ms"] != 48 * 3600_000, "schema add": "grams" in str(config), "handover": c.primary() is not first}
    if "--slow" in sys.argv:
        c.run("import", rig.save("a.ndjson", "".join('{"id":"a%d","title":"x"}\n' % i for i in range(30000))), env=env); c.run("handover", env=env); c.run("search", "zz", env=env)
    return any(late.values()), "clock %s; applied after the command had given up: %s" % (SKEW, late)
rig.main(test)
