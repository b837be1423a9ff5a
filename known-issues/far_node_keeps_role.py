"""Three near zones have a node each. Two nodes join from 70 ms away, and the primary is killed as soon as one of them is a standby.

With --control it has measured the distance first.
"""
import asyncio
import contextlib
import functools
import re
import subprocess
import threading
import time

from rig import CONTROL, CannotTell, main, say, until

NEAR, FAR = ["n0", "n1", "n2"], ["f0", "f1"]


async def pipe(reader, writer, seconds):
    queue = asyncio.Queue()

    async def deliver():
        while True:
            due, data = await queue.get()
            await asyncio.sleep(due - time.time())
            if not data:
                return writer.close()
            writer.write(data)

    delivering = asyncio.create_task(deliver())
    with contextlib.suppress(OSError):
        while data := await reader.read(1 << 16):
            queue.put_nowait((time.time() + seconds, data))
    queue.put_nowait((time.time() + seconds, b""))
    await delivering


async def proxies(ports, seconds):
    async def serve(port, reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        except OSError:
            return writer.close()
        await asyncio.gather(pipe(reader, far_writer, seconds), pipe(far_reader, writer, seconds))

    for port in ports:
        await asyncio.start_server(functools.partial(serve, port), "127.0.0.1", port + 20)
    await asyncio.Event().wait()


def keep_apart(c, side, other, seconds):
    """Sends the connections between the two sides through a proxy that delays both directions."""
    ports = [c.peer_ports(n)[0] for n in side + other]
    threading.Thread(target=asyncio.run, args=(proxies(ports, seconds),), daemon=True).start()
    rules = ["add table ip far", "add chain ip far out { type nat hook output priority -100; }"]
    for one, two in ((side, other), (other, side)):
        for port in (c.peer_ports(n)[0] for n in two):
            rules.append("add rule ip far out meta skgid { %s } tcp dport %d redirect to :%d" % (",".join(str(c.gid(n)) for n in one), port, port + 20))
    if subprocess.run(["nft", "-f", "-"], input="\n".join(rules) + "\n", text=True).returncode:
        raise CannotTell("nft failed")


def test(c):
    c.create()
    c.names = NEAR + FAR
    for name in NEAR:
        c.node(name, "--zone", "zone-" + name)
    c.settle(NEAR, fail_over=True)
    primary = c.role("primary")[0]
    keep_apart(c, FAR, NEAR, 0.035)
    for name in FAR:
        c.node(name, "--zone", "far")
    is_measured = lambda: "are now [far]" in c.log(primary)
    until(lambda: re.search(r"with standbys .*\bf\d", c.log(primary)), 60, "a far standby")
    if CONTROL:
        until(is_measured, 60, "the distance")
        time.sleep(1)
    c.kill(primary)
    if is_measured() and not CONTROL:
        raise CannotTell("the distance was measured first")
    say("took over:", until(lambda: c.role("primary"), 90, "a takeover"))
    c.node(primary)
    c.settle(c.names)
    if until(lambda: set(c.role("primary")) & set(NEAR), 60):
        return False, "a near node leads"
    return True, "%s still leads, 60 s after all near nodes are back" % c.role("primary")


main(test)
