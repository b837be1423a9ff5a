#!/usr/bin/env python3
"""nginx, set to leave no mark, repeats a PUT on another node when one hangs, and so brings a deleted listing back.

Each listing is PUT once through nginx. A standby is paused, with some PUTs committed and not yet answered. Another
client finds those listings and deletes them. 60 s later nginx sends the PUTs again, to another node.
 --control sends an Idempotency-Key.
"""
import itertools, signal, threading, time
import rig


def test():
    c = rig.Cluster()
    primary = c.primary()
    standby = next(node for node in c.nodes if node is not primary)
    c.address = primary["http"]
    proxy = rig.nginx(rig.PORT + 20, [node["http"] for node in c.nodes])
    ids, waiting, stop = itertools.count(), set(), threading.Event()

    def seller():
        while not stop.is_set():
            id = "p%d" % next(ids)
            waiting.add(id)
            rig.call(proxy, "PUT", "/v1/listings/" + id, '{"title": "Kettle"}', {"Idempotency-Key": id} if rig.CONTROL else {}, 100)
            waiting.discard(id)
    threads = [threading.Thread(target=seller, daemon=True) for _ in range(48)]
    [thread.start() for thread in threads]
    for _ in range(15):
        time.sleep(1)
        c.signal(standby, signal.SIGSTOP)
        time.sleep(1)
        stuck = set(waiting)
        time.sleep(0.5)
        if deleted := [id for id in stuck & waiting if c.get(id)]:
            break
        c.signal(standby, signal.SIGCONT)
    stop.set()
    if not deleted or c.write(*({"delete": {"id": id}} for id in deleted))["missing"] or any(map(c.get, deleted)):
        raise RuntimeError("the pause caught no PUT between its commit and its answer")
    [thread.join() for thread in threads]
    back = [id for id in deleted if c.get(id)]
    return bool(back), "%d of %d listings that were put once, seen, and then deleted came back" % (len(back), len(deleted))


rig.main(test)
