"""How much clients that follow readiness notice a slow node, from a record of `load.py --steady --faults timed`."""


def p99(requests):
    """A failed request counts as the slowest."""
    times = sorted(e["t1"] - e["t0"] if e["status"] == 200 else float("inf") for e in requests)
    return times[len(times) * 99 // 100]


def between(requests, begin, end):
    return [e for e in requests if begin <= e["t0"] < end]


def report(record):
    """A p99 is back at the first second from which that of the rest of the fault, 5 s at least, is within twice the calm one."""
    of = {kind: [e for e in record if e.get("steady") == kind] for kind in ("ack", "search", "fresh")}
    faults = [e for e in record if e["k"] == "fault"]
    calm = {kind: p99([e for f in faults for e in between(own, f["t"] - 5, f["t"])]) for kind, own in of.items()}
    print("calm p99s, in ms:", {kind: round(1000 * each) for kind, each in calm.items()})
    print("| fault | role moved | acks back after | their p99 from 15 s on | searches back after | their p99 | failed writes | searches | `fresh` reads |")
    events = [e for e in record if e["k"] == "event" and e["what"].startswith(("slow", "quick"))]
    for fault, begin, end, after in zip(faults, events[::2], events[1::2], [e for e in record if e["k"] == "leaders"]):
        cells = [fault["name"], "yes" if after["leaders"] != fault["leaders"] else "no"]
        for kind in "ack", "search":
            seconds = range(int(end["t"] - begin["t"]) - 4)
            cells.append(next((f"{n} s" for n in seconds if p99(between(of[kind], begin["t"] + n, end["t"])) <= 2 * calm[kind]), "never"))
            cells.append(f"{1000 * p99(between(of[kind], begin['t'] + 15, end['t'])):.0f} ms")
        for own in of.values():
            own = between(own, begin["t"], end["t"] + 5)
            cells.append(f"{100 * sum(e['status'] != 200 for e in own) / len(own):.2f}%")
        print("|", " | ".join(cells), "|")
