"""Joined and split words take no part in a completion or a synonym.

--control types each word whole, and the rule's word apart.
"""
import rig

TITLES = ["Birdbath", "Rain jacket", "Corner couch"]
QUERIES = ["bird bath", "rainjacket", "corner sofa"] if rig.CONTROL else ["bird bat", "rainjack", "cornersofa"]


def test(cluster):
    node = cluster.add_nodes(3)[0]
    cluster.start()
    node.save([{"put": {"id": f"a{i}", "title": title}} for i, title in enumerate(TITLES)])
    if node.ask("PUT", "/v1/config/synonyms", {"synonyms": [{"words": ["sofa", "couch"]}], "if_since": 0})[0] != 200:
        raise rig.CannotRun("the rule was refused")
    missed = [q for q in QUERIES
              if not node.ask("POST", "/v1/search", {"q": q, "prefix": True, "fresh": True, "wait_ms": 5000})[1]["hits"]]
    return bool(missed), f"queries with no hits: {missed}"


rig.run(test)
