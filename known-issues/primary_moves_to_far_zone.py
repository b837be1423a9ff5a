"""Three nodes in three near zones, with the coordinator, and three in a far region. The primary is killed and started again.
Later the link to the far region fails.

The control leaves the primary alone.
"""
import asyncio
import contextlib
import functools
import subprocess
import threading
import time

from rig import CONTROL, CannotTell, main, puts, say, tessera, until

NEAR, FAR = ["us1", "us2", "us3"], ["eu1", "eu2", "eu3"]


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


def group(c):
    return sorted((role, n) for n, role in c.roles(NEAR + FAR).items() if role in ("primary", "standby"))


def test(c):
    c.create()
    for n in NEAR:
        c.node(n, "--zone", n)
    c.settle(NEAR, fail_over=True)
    keep_apart(c, FAR, NEAR, 0.035)
    for n in FAR:
        c.node(n, "--zone", "eu")
    c.settle(NEAR + FAR, fail_over=True)
    primary = group(c)[0][1]
    until(lambda: "are now [eu]" in c.log(primary), 60)
    until(lambda: len(group(c)) == 4, 10)
    c.write(primary, puts("x", 20))
    say("at first", group(c))
    time.sleep(1)
    if not CONTROL:
        c.kill(primary)
        time.sleep(5)
        c.node(primary)
        c.settle(NEAR + FAR)
    until(lambda: sum(n in FAR for _, n in group(c)) == 3, 45)
    say("then", group(c), "can_lose_zone:", c.view("us1").get("can_lose_zone"))
    then = group(c)
    c.cut(FAR, NEAR + c.zs)
    time.sleep(40)
    took = c.write("us1", puts("y", 2), patience=10, required=False)
    reads = {n: c.read(n) for n in NEAR + FAR}
    say(reads, tessera("status", "--to", c.to("us1"))[1])
    return not took, "the group was %s; 40 s after the far region was cut off a write was %s, and %d of 6 nodes served a read" % (
        [n for _, n in then], "saved" if took else "refused", list(reads.values()).count(200))


main(test)
