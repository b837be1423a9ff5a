#!/usr/bin/env python3
"""`tessera export` is killed outright before its first listing, and what it has written to its pipe is a valid, empty catalogue.

--control lets it finish.
"""
import json, signal, subprocess, time
import rig


def test():
    c = rig.Cluster(replicas=1)
    c.put(*({"id": "p%d" % i, "title": "Kettle"} for i in range(100)))
    c.get("p99")
    if not rig.CONTROL:
        [c.signal(node, signal.SIGSTOP) for node in c.nodes]
    child = rig.spawn([rig.TESSERA, "export", "--to", c.address], stdout=subprocess.PIPE, text=True)
    if not rig.CONTROL:
        time.sleep(3)
        child.kill()
        [c.signal(node, signal.SIGCONT) for node in c.nodes]
    try:
        listings = [json.loads(line) for line in child.stdout.read().splitlines()]
    except ValueError:
        return False, "the output is not valid"
    return len(listings) < 100, "the output is valid NDJSON, with %d of 100 listings" % len(listings)


rig.main(test)
