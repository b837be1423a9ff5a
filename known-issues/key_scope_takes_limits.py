"""A key's scope is counted against the limits of the search's own `scope`.

security.md: such a key "Is answered as if only the listings that pass this filter existed". limits.md: a `scope` may have
10,000 values, 500 conditions, 16 entries of words and 16 levels.
--control sends the same searches with a key that has no scope.
"""
from rig import CONTROL, CannotTell, main


def test(c):
    c.make_secrets()
    key = c.key("search") if CONTROL else c.add_key("web", "--scope", '{"stock": {"gt": 0}}')
    c.up(1)
    token = c.write("p0", [{"put": {"id": "1", "title": "red kettle", "stock": 1}}])["token"]
    deep = {"id": "1"}
    for _ in range(16):
        deep = {"$not": deep}
    scopes = {"10,000 values": {"id": [str(i) for i in range(10000)]}, "500 conditions": {"$or": [{"id": str(i)} for i in range(500)]}, "16 levels": deep}
    answers = {name: c.call("p0", "POST", "/v1/search", {"scope": scope, "token": token, "wait_ms": 5000}, key=key)[0] for name, scope in scopes.items()}
    if set(answers.values()) - {200, 413}:
        raise CannotTell(answers)
    return 413 in answers.values(), "searches with a scope at each limit got %s" % answers


main(test)
