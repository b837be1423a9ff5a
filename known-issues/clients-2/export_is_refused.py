#!/usr/bin/env python3
"""More untouched exports that do not import, or cannot be written. --control leaves out each one's trigger."""
import rig


def test():
    c = rig.Cluster(replicas=1)
    failed = []

    def round_trip(name, file, listings, between=lambda: None):
        c.put(*({**each, "seller": name} for each in listings))
        status = c.run("export", rig.path(file), "--filter", "seller=" + name, "--parts", 1).returncode
        between()
        if status or c.run("import", rig.path(file)).returncode:
            failed.append(name)

    round_trip("leap", "a.ndjson", [{"id": "a", "created": "2016-12-31" + ("T" if rig.CONTROL else " ") + "23:59:60Z"}])
    round_trip("added_field", "c.csv", [{"id": "c1", "title": "Kettle"}, {"id": "c2", "price": 3}],
               lambda: rig.CONTROL or c.run("schema", "add", "colour", "--type", "keyword"))
    for i in range(200):
        c.put({"id": "d%d" % i, "seller": "large", "notes": "x" * (1000 if rig.CONTROL else 400000)})
    if c.run("export", rig.path("d.csv"), "--filter", "seller=large").returncode:
        failed.append("large")
    return bool(failed), "failed: %s" % failed


rig.main(test)
