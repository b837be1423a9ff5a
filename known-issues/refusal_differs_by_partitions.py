"""The refusal of a batch with a filter names another listing with partitions. The control compares two clusters of one."""
from rig import CONTROL, PORT, Cluster, main


def test(one):
    many = Cluster(PORT + 100)
    one.up(1)
    many.up(1 if CONTROL else 2)
    differing = []
    for number in range(10):
        answers = []
        for c in one, many:
            c.write("p0", [{"put": {"id": f"s{number}-{each}", "seller": f"s{number}", "stock": 2**63 - 1, "popularity": each % 7}} for each in range(30)])
            status, answer = c.try_write("p0", [{"patch_where": {"seller": f"s{number}"}, "add": {"stock": 1}}])
            answers.append((status, answer.get("detail")))
        differing += [answers] * (answers[0] != answers[1])
    return bool(differing), f"{len(differing)} of 10 refusals differ: {differing[:1]}"


main(test)
