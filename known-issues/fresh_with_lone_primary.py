"""With partitions and two rows, the primary's standby is lost. A client's `fresh` reads, one after another, then get `too_stale`.

--control keeps the standby.
"""
import time

import rig

READS = 10


def refused(node):
    status, answer = node.ask("POST", "/v1/search", {"fresh": True})
    if status != 200 and answer.get("code") != "too_stale":
        raise rig.CannotRun(f"{node.name} answered {status} {answer}")
    return status != 200


def test(cluster):
    nodes = cluster.add_nodes(6)
    for number, node in enumerate(nodes):
        node.command += ["--partition", ("primary", "0", "1")[number // 2]]
    cluster.launch("--partitions", "2")  # With two rows, `can_fail_over` is never true.
    rig.until(lambda: all(node.status().get("serving") for node in nodes) and len(cluster.with_role("standby")) == 3, "the nodes", 240)
    nodes[0].save([{"put": {"id": f"a{number}"}} for number in range(20)])
    standby = next(node for node in cluster.with_role("standby") if node in nodes[:2])
    others = [node for node in nodes if node is not standby]
    for node in others:
        rig.until(lambda: not refused(node), "a fresh read")
    if not rig.CONTROL:
        standby.kill()
    time.sleep(3)  # The loss itself may cost a few reads.
    refusals = [refused(node) for node in others for _ in range(READS)]
    return any(refusals), f"{sum(refusals)} of {len(refusals)} fresh reads got too_stale"


rig.run(test)
