"""Has the Python client do what each line of the input says. Puppet.java describes the lines."""

import itertools
import json
import sys
import threading
import traceback

import tessera

OUTPUT = threading.Lock()
client = None


def do(order):
    global client, session, ids
    request = order.get("request", {})
    match order["do"]:
        case "connect":
            do({"do": "close"})
            client = session = tessera.connect(
                *order["addresses"],
                key=order.get("key"),
                ca=order.get("ca"),
                read_timeout=order.get("read_timeout_s", 90),
                write_timeout=order.get("write_timeout_s", 90),
                discover=order.get("discover", True),
            )
        case "close":
            return client and client.close()
        case "session":
            session = client.session(order.get("token"))
        case "token":
            return session.token
        case "write":
            return session.write(order["operations"], key=order.get("key"))
        case "dry_run":
            return session.dry_run(order["operations"])
        case "settle":
            return session.settle(order["key"], order.get("first_try_ms", 0) / 1000 or None)
        case "get":
            return (client.session(order["token"]) if "token" in order else session).get(order["id"])
        case "put_back":
            return session.put(session.get(order["id"]))
        case "search":
            return session.search(**request)["snapshot"]
        case "export":
            export = session.export(**request)
            ids = (listing["id"] for listing in export)
            return export.token
        case "changes":
            export = session.changes(order["since"])
            ids = (change.id for change in export)
            return export.token
        case "take":
            return list(itertools.islice(ids, order["count"]))


def answer(order):
    try:
        outcome = {"result": do(order)}
    except tessera.RefusedError as refusal:
        outcome = {"failure": refusal.code}
    except tessera.UnavailableError:
        outcome = {"failure": "unavailable"}
    except tessera.OutcomeUnknownError as doubt:
        outcome = {"failure": "unknown", "key": doubt.key}
    except ValueError:
        outcome = {"failure": "misuse"}
    except Exception:  # noqa: BLE001 (the test shows it)
        outcome = {"failure": traceback.format_exc()}
    with OUTPUT:
        print(json.dumps(outcome | {"number": order["number"]}), flush=True)


for line in sys.stdin:
    threading.Thread(target=answer, args=[json.loads(line)], daemon=True).start()
