"""Many clients each ask a partitioned cluster for 32 costly searches at a time. One shed ask fails its request, so next to none is answered.

--control has no more clients in the second period than in the first.
"""
import concurrent.futures
import random

import rig

WORDS = ["wood", "table", "grey", "sofa", "chair", "kettle", "steel", "linen"]
SECONDS = 10


def answered(nodes, clients):
    end = rig.now() + SECONDS

    def client(_):
        count = 0
        while rig.now() < end:
            searches = [{"q": " ".join(random.sample(WORDS, 2)), "preset": "shopper", "facets": ["tags"], "count_up_to": "all", "window": 500}
                        for _ in range(32)]
            count += random.choice(nodes).ask("POST", "/v1/searches", {"searches": searches})[0] == 200
        return count

    with concurrent.futures.ThreadPoolExecutor(clients) as pool:
        return sum(pool.map(client, range(clients)))


def test(cluster):
    nodes = cluster.add_nodes(9)
    cluster.start("--partitions", "2")
    nodes[0].save([{"put": {"id": number, "title": " ".join(random.sample(WORDS, 4)), "tags": [f"t{random.randrange(3000)}" for _ in range(5)]}}
                   for number in range(10000)])
    for _ in range(3):  # For the compiler.
        answered(nodes, 2)
    calm, overloaded = answered(nodes, 2), answered(nodes, 2 if rig.CONTROL else 200)
    return overloaded < calm / 2, f"{calm} requests were answered in {SECONDS} calm seconds, and {overloaded} under overload"


rig.run(test)
