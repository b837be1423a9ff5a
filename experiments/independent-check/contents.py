"""Replays the changes in seq order, and compares each answer with the one that its snapshot should give."""

import json
from collections import defaultdict
from itertools import zip_longest

import answers
import ballast
from catalogue import Catalogue
from clients import LAST_EXPORT
from exchange import Exchange
from history import History, Read, Verdict, operations
from workload import ADDED_FIELDS, COUNTER_STOCK, COUNTERS, RECEIPT

IN_DOUBT = "in doubt "  # Starts the id that stands for a receipt which was applied without an answer.


def _difference(got, wanted) -> str:
    if isinstance(got, list) and isinstance(wanted, list):
        at, pair = next((at, pair) for at, pair in enumerate(zip_longest(got, wanted)) if pair[0] != pair[1])
        return f"[{at}] got {pair[0]}, wanted {pair[1]}"
    if isinstance(got, dict) and isinstance(wanted, dict):
        name = next(name for name in got | wanted if got.get(name) != wanted.get(name))
        return f"{name}: {_difference(got.get(name), wanted.get(name))}"
    return f"got {got}, wanted {wanted}"


class Replay:
    def __init__(self, history: History):
        self.history, self.catalogue, self.verdict = history, Catalogue(history.first_config["schema"]), Verdict()
        self.cursors: dict[tuple[str, str], tuple] = {}  # A client's cursor, and the place in the order that it marks.

    def run(self, reads: list[Read], judge_writes: bool) -> Verdict:
        reads_at = defaultdict(list)
        for read in reads:
            reads_at[read.request.get("at") if read.snapshot is None else read.snapshot].append(read)
        refusals_from, unexplained = defaultdict(list), []
        for exchange in self.history.failed_preconditions if judge_writes else []:
            refusals_from[self.history.acknowledged_before(exchange.sent)].append(exchange)
        for seq in range(self.history.last_seq + 1):
            if seq:
                self._apply(seq, judge_writes)
            unexplained = [each for each in unexplained + refusals_from[seq] if not self._settles(each, seq)]
            for read in reads_at[seq]:
                if read.snapshot is not None:
                    getattr(self, "_" + read.route)(read)
                elif read.exchange.code == "invalid_request" and "extra" in read.head["detail"]:
                    self.verdict.expect("a field is added at one snapshot", not self._fields_in_force(read), read.exchange)
        return self.verdict

    def _settles(self, refusal: Exchange, seq: int) -> bool:
        """The precondition must fail after some seq that can have been the last while the request was in flight."""
        fails = self.catalogue.refuses(operations(refusal))
        settled = fails or seq >= self.history.newest_possible(refusal.ended)
        if settled:
            self.verdict.expect("a 412 has a committed cause", fails, refusal)
        return settled

    def _apply(self, seq: int, judge_writes: bool) -> None:
        change = self.history.changes[seq]
        if change.batch and change.batch.body != ballast.STAND_IN:
            lines = operations(change.batch)
            if judge_writes and any("if" in line for line in lines):
                self.verdict.expect("a precondition holds", not self.catalogue.refuses(lines), change.batch)
            wanted = self.catalogue.apply(lines)
            if judge_writes:
                for count in wanted.get("matched", []):
                    self.verdict.checked["missing, stale and matched are exact: by filter" + (count > 2_000) * ", of over 2,000"] += 1
                got = {name: value for name, value in change.batch.json().items() if name not in ("seq", "token")}
                self._same("missing, stale and matched are exact", got, wanted, change.batch)
        if not change.sent:  # A facet that ignores a search's only filter counts it.
            self.catalogue.apply([{"put": {"id": f"{IN_DOUBT}{seq}", "seller": RECEIPT}}])
        if change.synonyms:
            self.catalogue.synonyms, self.catalogue.synonyms_since = change.synonyms, seq
        if change.schema:
            self.catalogue.schema = change.schema

    def _same(self, promise: str, got, wanted, exchange) -> None:
        self.verdict.expect(promise, got == wanted, exchange, lambda: _difference(got, wanted))

    def _fields_in_force(self, read: Read) -> bool:
        return all(name in self.catalogue.added_fields for name in read.request.get("filter", {}) if name in ADDED_FIELDS)

    def _get(self, read: Read) -> None:
        listing_id = read.exchange.path.partition("?")[0].rpartition("/")[2]
        self._same("a get is exact", read.exchange.json().get("listing"), self.catalogue.listings.get(listing_id), read.exchange)

    def _gets(self, read: Read) -> None:
        ids, listings, answer = read.request["ids"], self.catalogue.listings, read.exchange.json()
        wanted = {"listings": [answers.chosen(listings[each], read.request.get("fields")) for each in ids if each in listings],
                  "missing": [each for each in ids if each not in listings]}
        self._same("many gets are exact", {name: answer[name] for name in wanted}, wanted, read.exchange)
        if ids == COUNTERS and answer["listings"]:
            self._same("counters keep their sum", sum(each["stock"] for each in answer["listings"]), len(ids) * COUNTER_STOCK, read.exchange)

    def _search(self, read: Read) -> None:
        request, client = read.request, read.exchange.client
        if request.get("filter", {}).keys() & ADDED_FIELDS:
            self.verdict.expect("a field is added at one snapshot", self._fields_in_force(read), read.exchange)
        wanted, end = answers.search(self.catalogue, request, self.cursors.get((client, request.get("after"))))
        got = {name: value for name, value in read.exchange.json().items() if name not in ("snapshot", "token")}
        self.cursors[client, got.get("next", "")] = end
        self._same("a search is exact", got | {"next": "next" in got}, wanted | {"next": end is not None}, read.exchange)
        for member in request.keys() & {"prefix", "typos", "match", "facets", "sort", "after", "newest", "offset", "pinned", "distinct", "scores"}:
            self.verdict.checked[f"a search is exact: with {member}"] += 1
            if "after" in request and member in ("pinned", "distinct", "scores"):
                self.verdict.checked[f"a search is exact: with after and {member}"] += 1
        for trait in ('"$', '"specs', '"weight'):
            self.verdict.checked[f"a search is exact: naming {trait[1:]}"] += trait in json.dumps(request)

    def _export(self, read: Read) -> None:
        exchange, request = read.exchange, read.request
        listings = answers.export(self.catalogue, request, self.cursors.get((exchange.client, request.get("after"))))
        lines, got, at_cursor, longest_run = exchange.lines(), [], 0, 0
        for line in lines:
            if "listing" in line:
                got.append(line["listing"])
                longest_run = max(longest_run, len(got) - at_cursor)
            elif "cursor" in line:
                at_cursor = len(got)
                if 0 < at_cursor <= len(listings):
                    self.cursors[exchange.client, line["cursor"]] = answers.rank(listings[at_cursor - 1])
        done = lines[-1].get("done", False)
        framed = longest_run <= 1000 and (lines[-1]["count"] == len(got) if done else not exchange.whole)
        self.verdict.expect("an export has cursors, and looks whole only if it is", framed, exchange, lines[-1])
        if done and request == LAST_EXPORT:
            got = self._without_doubtful_receipts(got, exchange)
            listings = [listing for listing in listings if not listing["id"].startswith(IN_DOUBT)]
        wanted = [answers.chosen(listing, request.get("fields")) for listing in (listings if done else listings[: len(got)])]
        if done or request != LAST_EXPORT:
            self._same("an export is exact", got, wanted, exchange)
            self.verdict.checked["an export is exact: listings"] += len(got)
        for member in request.keys() & {"after", "part"}:
            self.verdict.checked[f"an export is exact: with {member}"] += 1

    def _without_doubtful_receipts(self, listings: list[dict], exchange) -> list[dict]:
        """Each seq that no answer named must be one unanswered batch, applied once."""
        certain = [listing for listing in listings if listing["id"] not in self.history.receipts_in_doubt]
        applied, gaps = len(listings) - len(certain), self.history.gaps
        self.verdict.expect("every seq is one batch", applied == len(gaps), exchange, f"{applied} applied, for the seqs {gaps}")
        return certain

    def _config(self, read: Read) -> None:
        self._same("the schema changes at one snapshot", read.exchange.json()["schema"], self.catalogue.schema, read.exchange)

    def _synonyms(self, read: Read) -> None:
        got = [read.head["since"], read.exchange.json()["synonyms"]]
        self._same("synonyms change at one snapshot", got, [self.catalogue.synonyms_since, self.catalogue.synonyms], read.exchange)
