"""Which addresses are worth a request. These are hints, and none of them changes an answer."""

import math
import random
import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass

#: A node that is cut off may list too few, so one that it leaves out is checked for this long.
REMEMBERED_SECONDS = 120
#: An address that has not answered within this time of the last that did is not worth a try.
RECENT_SECONDS = 10
#: The nodes get two turns before a balancer gets one.
BALANCER_DELAY = 1.5
SILENT_SEED_DELAY = 2.5


@dataclass(eq=False)
class Node:
    address: str
    is_seed: bool
    #: Whether it has served a request or passed a check since it last failed. A seed starts so.
    is_sound: bool
    #: Whether the cluster has ever listed it. If not, it may be a balancer.
    is_direct: bool = False
    answered_at: float = -math.inf
    checked_until: float = -math.inf

    def answered(self) -> None:
        self.is_sound = True
        self.answered_at = time.monotonic()


class Nodes:
    """Threads replace its members whole, so it needs no lock."""

    def __init__(self, seeds: Sequence[str]) -> None:
        self.all = [Node(address, is_seed=True, is_sound=True) for address in dict.fromkeys(seeds)]
        self._listed: Collection[str] = ()
        self._primary: str | None = None

    def update(self, listed: Collection[str], primary: str | None) -> None:
        known = {node.address: node for node in self.all}
        for address in listed:
            known.setdefault(address, Node(address, is_seed=False, is_sound=False)).is_direct = True
        since = time.monotonic() - REMEMBERED_SECONDS
        self._listed, self._primary = listed, primary
        self.all = [
            node
            for node in known.values()
            if node.address in listed or node.is_seed or node.is_sound or node.answered_at > since
        ]

    def sound(self) -> list[Node]:
        return [node for node in self.all if node.is_sound]

    def unsure(self) -> list[Node]:
        return [node for node in self.all if not node.is_sound or (node.is_direct and node.address not in self._listed)]

    def choose(self, tried: list[Node], to_primary: bool) -> Node:
        """The others are left to the checks while one is sound. So is one that a firewall may hide."""
        if sound := self.sound():
            return min(
                sound,
                key=lambda node: (
                    tried.count(node) + (0 if node.is_direct else BALANCER_DELAY),
                    (node.address == self._primary) != to_primary,
                    random.random(),
                ),
            )
        since = max(node.answered_at for node in self.all) - RECENT_SECONDS
        return min(
            (node for node in self.all if node.is_seed or node.answered_at > since),
            key=lambda node: (
                tried.count(node) + (0 if node.answered_at > since else SILENT_SEED_DELAY),
                -node.answered_at,
            ),
        )
