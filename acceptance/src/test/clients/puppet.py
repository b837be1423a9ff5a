"""Has the Python client do what each line of the input says. Puppet.java describes the lines."""

import itertools
import json
import sys

import tessera


def do(order):
    global client, export
    match order.pop("do"):
        case "connect":
            seconds = order["write_timeout_s"]
            client = tessera.connect(
                order["address"], key=order["key"], ca=order["ca"], read_timeout=90, write_timeout=seconds
            )
        case "write":
            return client.write(order["operations"], key=order.get("key"))
        case "dry_run":
            return client.dry_run(order["operations"])
        case "settle":
            return client.settle(order["key"])
        case "get":
            return (client.session(order["token"]) if "token" in order else client).get(order["id"])
        case "export":
            listings = client.changes(order["since"]) if "since" in order else client.export()
            export = (each.id if "since" in order else each["id"] for each in listings)
            return listings.token
        case "take":
            return list(itertools.islice(export, order["count"]))


for line in sys.stdin:
    try:
        answer = {"result": do(json.loads(line))}
    except tessera.RefusedError as refusal:
        answer = {"failure": refusal.code}
    except tessera.UnavailableError:
        answer = {"failure": "unavailable"}
    except tessera.OutcomeUnknownError as doubt:
        answer = {"failure": "unknown", "key": doubt.key}
    print(json.dumps(answer), flush=True)
