#!/usr/bin/env python3
"""An untouched export with misfits does not import as the same listings. --control uses values that fit."""
import rig

IDS = ("pan", "pot")


def schema_with_grams(cluster):
    schema = rig.call(cluster.address, "GET", "/v1/config")[1]["schema"]
    return "grams" in schema["fields"] and schema


def test():
    source = rig.Cluster(replicas=1)
    values = (1, 300) if rig.CONTROL else ("heavy", "300")
    source.put(*({"id": id, "title": id, "grams": grams} for id, grams in zip(IDS, values)))
    rig.call(source.address, "PATCH", "/v1/config/schema", '{"fields": {"grams": {"type": "integer"}}}')
    schema = rig.until("the field", lambda: schema_with_grams(source))
    source.run("export", rig.path("all.ndjson"))
    target = rig.Cluster("target", rig.PORT + 20, 1, schema)
    target.run("import", rig.path("all.ndjson"))
    differ = [id for id in IDS if target.get(id) != source.get(id)]
    return bool(differ), "these differ after the import: " + ", ".join(differ) if differ else "the listings are the same"


rig.main(test)
