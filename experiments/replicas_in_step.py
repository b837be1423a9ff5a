#!/usr/bin/env python3
"""replicas_in_step.py QUERIES PID:PORT...: gives running nodes on this machine the same searches in turns of 96, so
that each meets the same noise. Every 5 s it prints, for each, the µs a search on its HTTP threads and the cores of
its compilers and of all its other threads. QUERIES is what `tessera-bench workload queries` printed."""
import collections, concurrent.futures, glob, http.client, json, sys, time

TURN, CONNECTIONS, SECONDS = 96, 4, 5
nodes = [argument.split(":") for argument in sys.argv[2:]]
links = {port: [http.client.HTTPConnection("127.0.0.1", int(port)) for _ in range(CONNECTIONS)] for _, port in nodes}
bodies = (json.dumps(line["search"]) for line in map(json.loads, open(sys.argv[1])) if "search" in line)


def send(link, own):
    for body in own:
        link.request("POST", "/v1/search", body, {"Content-Type": "application/json"})
        answer = link.getresponse()
        text = answer.read()
        assert answer.status == 200, text


def nanos(pid):
    found = {}
    for task in glob.glob(f"/proc/{pid}/task/*"):
        try:
            name = open(task + "/comm").read()
            group = "http" if "http" in name else "jit" if "Compiler" in name else "rest"
            found[task, group] = int(open(task + "/schedstat").read().split()[0])
        except OSError:
            pass
    return found


with concurrent.futures.ThreadPoolExecutor(CONNECTIONS) as pool:
    while True:
        before, start, count = {pid: nanos(pid) for pid, _ in nodes}, time.monotonic_ns(), 0
        while time.monotonic_ns() - start < SECONDS * 1e9:
            turn = [body for _, body in zip(range(TURN), bodies)] or sys.exit()
            first = count // TURN % len(nodes)
            for _, port in nodes[first:] + nodes[:first]:
                list(pool.map(send, links[port], [turn[i::CONNECTIONS] for i in range(CONNECTIONS)]))
            count += len(turn)
        elapsed = time.monotonic_ns() - start
        for pid, port in nodes:
            used = collections.Counter()
            for key, now in nanos(pid).items():
                used[key[1]] += now - before[pid].get(key, 0)
            print(f"{port}: {used['http'] / 1e3 / count:.0f} us, jit {used['jit'] / elapsed:.2f}, rest {used['rest'] / elapsed:.3f}", end="; ")
        print(flush=True)
