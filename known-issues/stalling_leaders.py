"""Each primary in turn stands still for a few seconds, as on a starved machine. Every one is replaced, though all prove to be alive.

--control keeps each stall under the 1.5 s that the standbys allow.
"""
import signal
import time

import rig

STALLS = 5


def test(cluster):
    cluster.add_nodes(3)
    cluster.start()
    replaced = 0
    for _ in range(STALLS):
        primary, = cluster.with_role("primary")
        primary.process.send_signal(signal.SIGSTOP)
        time.sleep(0.5 if rig.CONTROL else 2.8)
        primary.process.send_signal(signal.SIGCONT)
        primary.save([{"put": {"id": "a"}}])
        cluster.await_health()
        replaced += primary not in cluster.with_role("primary")
    return replaced == STALLS, f"{STALLS} stalls in a row caused {replaced} takeovers"


rig.run(test)
