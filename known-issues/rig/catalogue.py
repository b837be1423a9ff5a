"""For the cases that need no fault: two nodes, whose listings a check replaces at will."""
import json

from .case import CannotTell, until
from .cluster import main

_GERMAN_TEXT = {"type": "text", "language": "de"}
GERMAN = {"title": {**_GERMAN_TEXT, "headline": True}, "description": _GERMAN_TEXT}
WITH_PLACES = {"title": {"type": "text", "headline": True}, "description": {"type": "text"}, "place": {"type": "point"}, "price": {"type": "decimal", "places": 2}}


class Catalogue:
    def __init__(self, cluster, fields):
        self.cluster = cluster
        schema = fields and json.dumps({"rank": "popularity", "fields": fields | {"popularity": {"type": "number"}}})
        cluster.up(1, *(["--schema", self.file("schema.json", schema)] if fields else []))
        self.address = cluster.to("p0")

    def file(self, name, text):
        with open(self.cluster.path(name), "w", encoding="utf-8", newline="") as out:
            out.write(text)
        return out.name

    def call(self, method, path, body=None):
        return until(lambda: not (got := self.cluster.call("p0", method, path, body))[1].get("retryable") and got, 30, path)

    def search(self, **request):
        status, answer = self.call("POST", "/v1/search", {"fresh": True, "limit": 100, **request})
        if status != 200:
            raise CannotTell(answer)
        return answer

    def titles(self, **request):
        return [hit["title"] for hit in self.search(**request)["hits"]]

    def reset(self, *listings):
        """A listing that is a string is a title. Earlier ones are more popular."""
        whole = [{"title": each} if isinstance(each, str) else each for each in listings]
        self.cluster.write("p0", [{"delete_where": {"id": {"exists": True}}}]
                           + [{"put": {"id": f"a{i}", "popularity": len(whole) - i, **each}} for i, each in enumerate(whole)])


def run(check, fields=None):
    """`check(catalogue)` gives a list of faults. With no fields, the schema is the default one."""
    def test(cluster):
        faults = check(Catalogue(cluster, fields))
        return bool(faults), "; ".join(faults) or "holds"
    main(test)
