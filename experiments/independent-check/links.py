"""Cuts servers off from each other, in a network namespace of the run's own. Clients still reach every node.

All servers share one address, so each runs under its own group id, which marks the connections that it opens.
"""

import os
import subprocess
import sys

INSIDE = "INDEPENDENT_CHECK_NAMESPACE"
FIRST_GROUP = 61_000


def enter_namespace() -> None:
    """Runs this program again inside a new namespace, which needs root."""
    if os.environ.get(INSIDE) in (None, os.readlink("/proc/self/ns/net")):
        os.environ[INSIDE] = os.readlink("/proc/self/ns/net")
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv])
    subprocess.check_call(["ip", "link", "set", "lo", "up"])


class Links:
    def __init__(self, first_port: int, last_port: int):
        self.ports, self.groups = f"{first_port}-{last_port}", 0
        self._nft("add table ip check", "add chain ip check marks { type filter hook output priority 0; }",
                  "add chain ip check drops { type filter hook input priority 0; }")

    def new_group(self) -> int:
        self.groups += 1
        group = FIRST_GROUP + self.groups
        self._nft(f"add rule ip check marks tcp dport {self.ports} ct state new meta skgid {group} ct mark set {group}")
        return group

    def cut(self, nodes: list, lost: str) -> None:
        """The nodes lose the packets that go "out", those that come "in", or "both"."""
        forth, back = " ct direction original", " ct direction reply"
        rules = []
        for node in nodes:
            opened_by = f"ct mark {node.group} ct original proto-dst {self.ports}"
            opened_to = f"ct original proto-dst {node.command[node.command.index('--peer') + 1].rpartition(':')[2]}"
            rules += {"both": [opened_by, opened_to], "out": [opened_by + forth, opened_to + back], "in": [opened_by + back, opened_to + forth]}[lost]
        self._nft(*(f"add rule ip check drops meta l4proto tcp {rule} drop" for rule in rules))

    def mend(self) -> None:
        self._nft("flush chain ip check drops")

    @staticmethod
    def _nft(*commands: str) -> None:
        subprocess.check_call(["nft", "; ".join(commands)])
