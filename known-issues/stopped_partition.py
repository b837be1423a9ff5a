"""One of two partitions loses every copy of its last write. The cluster cannot go on from the one before.

--control keeps the disks.
"""
import shutil

import rig

LISTINGS = 20


def count(node):
    return node.ask("POST", "/v1/search", {"limit": 0, "fresh": True})[1].get("total", {}).get("value")


def serves_soon(node):
    try:
        return rig.until(lambda: count(node) == LISTINGS, "the catalogue", 40)
    except rig.CannotRun:
        return False


def start(nodes):
    for node in nodes:
        node.start()
    rig.until(lambda: all("name" in node.status() for node in nodes), "the nodes")


def lost_writes(cluster, partition):
    first = cluster.nodes[0]
    left = next(node for node in cluster.with_role("standby") if node in partition)
    left.kill()
    first.save([{"put": {"id": f"a{number}", "stock": 1}} for number in range(LISTINGS)])
    for node in partition:
        if node is not left:
            node.kill()
            if not rig.CONTROL:
                shutil.rmtree(node.data + "/data")
    start(partition)
    if serves_soon(first):
        return False, "the cluster went on by itself"
    refusals = []
    for way in ({}, {"new_cluster": True, "nodes": [node.name for node in cluster.nodes]}):
        status, answer = left.ask("POST", "/v1/cluster/recover", {"accept_data_loss": True} | way, 90)
        if status == 200:
            return not serves_soon(first), f"recover gets {answer}"
        refusals.append(f"{status} {answer.get('detail', '')}")
    return True, "the cluster waits, and recover gets " + "; as a new cluster, ".join(refusals)


def test(cluster):
    nodes = cluster.add_nodes(9)
    for number, node in enumerate(nodes):
        node.command += ["--partition", ("primary", "0", "1")[number // 3]]
    cluster.start("--partitions", "2")
    nodes[0].save([{"put": {"id": f"a{number}"}} for number in range(LISTINGS)])
    return lost_writes(cluster, nodes[6:])


rig.run(test)
