#!/usr/bin/env python3
"""An import that is stopped while the cluster takes no writes ends without a word, and with no --from-line.

--control stops it while the cluster is well.
"""
import json, signal, subprocess, time
import rig


def test():
    c = rig.Cluster(replicas=1)
    file = rig.save("feed.ndjson", "".join(json.dumps({"id": "a%d" % i, "title": "Kettle %d" % i}) + "\n" for i in range(600000)))
    child = rig.spawn([rig.TESSERA, "import", file, "--to", c.address], stderr=subprocess.PIPE, text=True)
    rig.until("some listings", lambda: c.count() > 30000)
    for node in [] if rig.CONTROL else c.nodes:
        c.signal(node, signal.SIGSTOP)
    time.sleep(0 if rig.CONTROL else 2)
    child.send_signal(signal.SIGTERM)
    said = child.communicate(timeout=100)[1]
    if child.returncode == 0:
        raise RuntimeError("the import ended too soon")
    return "--from-line" not in said, "exit %d, and its last words: %r" % (child.returncode, said.splitlines()[-2:])


rig.main(test)
