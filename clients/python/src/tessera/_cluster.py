"""Tries a request at one node after another, and keeps what is known of them current."""

import math
import random
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from threading import Thread
from typing import Any, TypeVar

from tessera._errors import RefusedError, TesseraError, UnavailableError
from tessera._json import encode
from tessera._nodes import Node, Nodes
from tessera._transport import NoAnswerError, Transport, Try, body_of

T = TypeVar("T")

#: A search that only names a snapshot.
NOTHING = {"limit": 0, "count_up_to": 0}
REFRESH_SECONDS = 5
REFRESH_AFTER_FAILURE_SECONDS = 0.5
#: A node takes this long to describe a cluster that has lost a partition.
DESCRIBE_SECONDS = 4
QUICK_CHECK_SECONDS = 1
#: For a node that no request waits for, which may be far away.
CHECK_SECONDS = 3
FIRST_PATIENCE_SECONDS = 1
#: After so many silences the nodes have been checked, so a read is taken to be heavy.
SILENCES_OF_HEAVY_READ = 2
TRIES_PER_ROUND = 3
LONGEST_PAUSE_SECONDS = 0.5


class Cluster:
    """It has no timer: a request starts what is due. Work under way is noted by its end, which outlives a fork."""

    def __init__(self, seeds: Sequence[str], transport: Transport, read_timeout: float, discovers: bool) -> None:
        self.transport = transport
        self.read_timeout = read_timeout
        self.is_closed = False
        self._nodes = Nodes(seeds)
        self._refreshed_at = time.monotonic()
        self._described_until = -math.inf if discovers else math.inf
        self._is_doubted = False

    def meet(self) -> None:
        """Learns from the seeds which cluster this is, and what nodes it has."""
        if len(self._nodes.all) > 1:
            self._require_one_cluster()
        if self._described_until < math.inf:
            self._describe()
            for check in self._check(self._nodes.unsure(), QUICK_CHECK_SECONDS):
                check.join()

    def read(self, target: str, request: object) -> Any:
        body = encode(request)
        return self.call(lambda at: self.transport.send(at, target, body))

    def call(
        self,
        attempt: Callable[[Try], T],
        *,
        give_up_at: float | None = None,
        patience: float = FIRST_PATIENCE_SECONDS,
        to_primary: bool = False,
        most_tries: float = math.inf,
    ) -> T:
        """Gives the first success. Each try that times out doubles the patience, since the request may be heavy."""
        give_up_at = give_up_at or time.monotonic() + self.read_timeout
        tried: list[Node] = []
        silences = 0
        pause = 0.01
        last: Exception | None = None
        while (left := give_up_at - time.monotonic()) > 0 and len(tried) < most_tries:
            if self.is_closed:
                raise UnavailableError("the client is closed")
            self._refresh_if_due()
            node = self._nodes.choose(tried, to_primary)
            is_heavy = silences >= SILENCES_OF_HEAVY_READ and not to_primary and node.is_direct and node.is_sound
            seconds = left if is_heavy else min(patience * 2**silences, left)
            # A balancer shows life while the node behind it has none, so time is kept for a second try.
            upload_patience = left if node.is_direct or silences else left / 2
            is_shed = False
            try:
                answer = attempt(Try(node.address, seconds, left, upload_patience, is_retry=last is not None))
            except NoAnswerError as failure:
                silences += failure.timed_out
                self._suspect(node, failure.timed_out)
                last = failure
            except RefusedError as refusal:
                # A listed address may have passed to another program.
                if is_final(refusal) and (node.is_seed or not _is_unread(refusal)):
                    raise
                if _is_unread(refusal) or refusal.code in ("lagging", "wrong_cluster"):
                    self._suspect(node, was_silent=False)
                # Every node would pass the write to the same primary.
                is_shed = to_primary and refusal.code == "overloaded"
                self._is_doubted |= to_primary and not is_shed
                last = refusal
            else:
                node.answered()
                return answer
            if not is_shed:
                tried.append(node)
            if is_shed or len(tried) % min(TRIES_PER_ROUND, len(self._nodes.sound()) or 1) == 0:
                pause = min(2 * pause, LONGEST_PAUSE_SECONDS)
                time.sleep(random.uniform(pause / 2, pause))
        raise UnavailableError(f"no node served the request in time; the last try got: {last}") from last

    def suspect(self, failure: NoAnswerError) -> None:
        for node in self._nodes.all:
            if node.address == failure.address:
                self._suspect(node, failure.timed_out)

    def close(self) -> None:
        self.is_closed = True
        self.transport.close()

    def _suspect(self, node: Node, was_silent: bool) -> None:
        was_sound, node.is_sound = node.is_sound, False
        self._is_doubted = True
        if was_sound and was_silent:
            # A whole zone may be gone, and no request has the time to find that out one node after another.
            self._check(self._nodes.all, QUICK_CHECK_SECONDS)

    def _require_one_cluster(self) -> None:
        """Otherwise the cluster would be that of whichever seed answered first."""

        def cluster_of(seed: Node) -> str | None:
            try:
                status = self.transport.open(Try(seed.address, QUICK_CHECK_SECONDS), "/v1/status")
                match body_of(seed.address, status):
                    case {"following": {"deposed_after_seq": int()}}:
                        seed.is_sound = False
                    case {"cluster_id": str(cluster)}:
                        return cluster
            except NoAnswerError:
                seed.is_sound = False
            except RefusedError:
                pass  # A restricted key may not ask.
            return None

        seeds = self._nodes.all
        with ThreadPoolExecutor(len(seeds)) as pool:
            clusters = zip(pool.map(cluster_of, seeds), seeds, strict=True)
            addresses = {cluster: seed.address for cluster, seed in clusters if cluster}
        if len(addresses) > 1:
            raise UnavailableError(f"{' and '.join(addresses.values())} belong to different clusters")
        for cluster, address in addresses.items():
            self.transport.admit(address, {"cluster_id": cluster})

    def _refresh_if_due(self) -> None:
        now = time.monotonic()
        if now - self._refreshed_at > (REFRESH_AFTER_FAILURE_SECONDS if self._is_doubted else REFRESH_SECONDS):
            self._refreshed_at, self._is_doubted = now, False
            self._check(self._nodes.unsure(), CHECK_SECONDS)
            if now > self._described_until:
                self._described_until = now + self.read_timeout
                in_background(self._describe_and_check)

    def _describe_and_check(self) -> None:
        with suppress(TesseraError):
            self._describe()
            self._check(self._nodes.unsure(), CHECK_SECONDS)

    def _describe(self) -> None:
        self._described_until = time.monotonic() + self.read_timeout
        try:
            described = self.call(
                lambda at: self.transport.send(at, "/v1/cluster"),
                patience=DESCRIBE_SECONDS,
                most_tries=TRIES_PER_ROUND * len(self._nodes.all),
            )
            ready = {
                node["name"]: node["http"] for node in described["nodes"] if node["serving"] and node.get("ready", True)
            }
            if described["cluster_id"]:
                self._nodes.update(set(ready.values()), ready.get(described["primary"]))
        finally:
            self._described_until = -math.inf

    def _check(self, nodes: Iterable[Node], seconds: float) -> list[Thread]:
        """Each is asked beside the others, so a silent one holds up none."""
        now = time.monotonic()
        due = [node for node in nodes if node.checked_until < now]
        for node in due:
            node.checked_until = now + seconds
        return [in_background(partial(self._check_one, node, seconds)) for node in due]

    def _check_one(self, node: Node, seconds: float) -> None:
        try:
            body_of(node.address, self.transport.open(Try(node.address, seconds), "/health/ready"))
            node.answered()
        except (NoAnswerError, RefusedError):
            node.is_sound = False
        node.checked_until = -math.inf


def in_background(work: Callable[[], None]) -> Thread:
    thread = Thread(target=work, name="tessera-client", daemon=True)
    with suppress(RuntimeError):  # No thread starts once the interpreter is ending.
        thread.start()
    return thread


def is_final(refusal: RefusedError) -> bool:
    """An internal error may be one node's own."""
    return refusal.status < 500 and refusal.status != 429 and not refusal.problem.get("retryable")


def _is_unread(refusal: RefusedError) -> bool:
    """Whether the request met another program, or a node that wants TLS."""
    return not refusal.code or refusal.detail.endswith("speaks only https://")
