"""One of two partitions cannot go on. The argument names the case:

lost-record  The coordinators' data and one standby's disk are lost. Two nodes still have each write, but the cluster waits for ever.
unnamed      The partition's nodes stay down after a restart. The others' refusals and troubles do not name it.

--control keeps the standby's disk, or starts the partition too.
"""
import shutil
import sys

import rig

LISTINGS = 20


def count(node):
    return node.ask("POST", "/v1/search", {"limit": 0})[1].get("total", {}).get("value")


def serves_soon(node):
    try:
        return rig.until(lambda: count(node) == LISTINGS, "the catalogue", 40)
    except rig.CannotRun:
        return False


def start(nodes):
    for node in nodes:
        node.start()
    rig.until(lambda: all("name" in node.status() for node in nodes), "the nodes")


def lost_record(cluster, coordinator, partition):
    first = cluster.nodes[0]
    cluster_id = first.status()["cluster_id"]
    standby = next(node for node in cluster.with_role("standby") if node in partition)
    for server in cluster.servers:
        server.kill()
    for server in [coordinator] if rig.CONTROL else [coordinator, standby]:
        shutil.rmtree(server.data + "/data")
    coordinator.start()
    rig.tessera("init", "--coordinators", cluster.ensemble, "--partitions", "2", "--cluster-id", cluster_id)
    start(cluster.nodes)
    if serves_soon(first):
        return False, "the cluster went on by itself"
    status, answer = first.ask("POST", "/v1/cluster/recover", {
        "accept_data_loss": True, "new_cluster": True, "nodes": [node.name for node in cluster.nodes]}, 90)
    return status != 200 or not serves_soon(first), f"the cluster waits, and recover gets {status} {answer.get('detail', '')}"


def unnamed(cluster, _, partition):
    first = cluster.nodes[0]
    for node in cluster.nodes:
        node.kill()
    start([node for node in cluster.nodes if rig.CONTROL or node not in partition])
    if serves_soon(first):
        return False, "nothing is refused"
    detail = first.ask("POST", "/v1/search", {})[1]["detail"]
    troubles = {node["trouble"] for node in first.ask("GET", "/v1/cluster")[1]["nodes"]}
    return "partition 1" not in detail or "warming" in str(troubles), f"a read gets '{detail}', and the troubles are {troubles}"


def test(cluster):
    nodes = cluster.add_nodes(9)
    for number, node in enumerate(nodes):
        node.command += ["--partition", ("primary", "0", "1")[number // 3]]
    cluster.start("--partitions", "2")
    nodes[0].save([{"put": {"id": f"a{number}"}} for number in range(LISTINGS)])
    return {"lost-record": lost_record, "unnamed": unnamed}[sys.argv[1]](cluster, cluster.servers[-1], nodes[6:])


rig.run(test)
