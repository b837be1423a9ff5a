"""A batch that first meets the quotas of both standbys stops the cluster, if all nodes restart before the takeover that would drop it.

The standbys have 16 MiB each, which a preloaded library shows as a quota on a large disk. The batch has 22 MB. Needs gcc.
--control leaves out the restart.
"""
import os
import subprocess
import threading
import time

import rig
from quota import QUOTA


def meets_quotas(cluster, primary, standbys):
    """False if the batch ends before both standbys have met it, as when a busy machine costs the primary its role."""
    def are_met():
        return all(node.status().get("free_disk_bytes", 1 << 40) < 1 << 30 for node in standbys)

    cluster.make_primary(primary)
    batch = [{"put": {"id": f"k{n}", "details": os.urandom(4000).hex()}} for n in range(2800)]
    writer = threading.Thread(target=primary.write, args=[batch], daemon=True)
    writer.start()
    rig.until(lambda: are_met() or not writer.is_alive(), "the standbys to meet their quotas")
    return are_met()


def test(cluster):
    library = os.path.join(cluster.directory, "quota.so")
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "-xc", "-", "-ldl"], input=QUOTA.encode(), check=True)
    primary, *standbys = cluster.add_nodes(3)
    for node in cluster.nodes:
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=200m" if node is primary else "size=16m", "tmpfs", node.data])
        node.environment["LD_PRELOAD"] = library
    cluster.start()
    rig.until(lambda: meets_quotas(cluster, primary, standbys), "a batch to reach the standbys", 300)
    if not rig.CONTROL:
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
    end = rig.now() + 90
    while rig.now() < end:
        status, answer = standbys[0].write([{"delete": {"id": "k1"}}], timeout=15)
        if status == 200:
            return False, "deletes are taken"
        time.sleep(0.5)
    return True, f"90 s later a delete gets {status}: {answer['detail']}"


rig.run(test)
