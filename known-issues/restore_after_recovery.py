"""The primary's group is recovered by force, and the cluster is backed up. Its restore takes itself for a recovery too, and seq jumps.

--control lets the primary return, so that no force is needed.
"""
import http.client

import rig

RESTORED_PORT = rig.PORT + 100


def recovers(node, lost):
    return node.ask("POST", "/v1/cluster/recover", {"accept_data_loss": True, "give_up": [lost.name]}, 120)[0] == 200


def test(cluster):
    nodes = cluster.add_nodes(7)
    for node, group in zip(nodes, ["primary"] * 3 + ["0", "0", "1", "1"]):
        node.command += ["--partition", group]
    cluster.launch("--partitions", "2")
    rig.until(lambda: len(cluster.with_role("standby")) == 4, "the groups", 240)
    nodes[0].save([{"put": {"id": "a"}}])
    primary, = cluster.with_role("primary")
    left = [node for node in nodes[:3] if rig.CONTROL or node is not primary]
    for node in nodes[:3]:
        node.kill()
    for node in left:
        node.start()
    rig.until(lambda: rig.CONTROL or any(recovers(node, primary) for node in left), "a recovery", 240)
    last = left[0].save([{"put": {"id": "b"}}])
    backups, restored = cluster.directory + "/backups", cluster.directory + "/restored"
    rig.tessera("backup", "take", "--to", f"127.0.0.1:{left[0].http}", "--dir", backups)
    for server in cluster.servers:
        server.kill()
    try:
        rig.tessera("cluster", "up", "--dir", restored, "--from", backups, "--replicas", "1", "--base-port", str(RESTORED_PORT))
        connection = http.client.HTTPConnection("127.0.0.1", RESTORED_PORT, timeout=15)
        first = rig.request(connection, "GET", "/v1/status")[1]["snapshot"]
    finally:
        rig.tessera("cluster", "down", "--dir", restored)
    return first != last + 1, f"the backup ends at seq {last}, and its restore begins at {first}"


rig.run(test)
