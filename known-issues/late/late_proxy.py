"""A put lies behind a proxy; its client gives up and closes, repeats it elsewhere, deletes the listing. Then the fault ends.
Usage: late_proxy.py [CASE...] [--control]. The control has no fault, and the client waits for its first answer."""
import rig, sys, os, signal, time, subprocess, socket
from rig import call
rig.own_network()
def tc(s): subprocess.run(["tc", *s.split()], check=True)
def cut(port):
    tc("qdisc add dev lo root handle 1: htb")
    tc("class add dev lo parent 1: classid 1:1 htb rate 1gbit quantum 1500")
    tc("qdisc add dev lo parent 1:1 bfifo limit 0")
    tc("filter add dev lo parent 1: protocol ip u32 match ip dport %s 0xffff flowid 1:1" % port)
def test():
    c = rig.Cluster(replicas=3)
    primary = c.primary(); node = [n for n in c.nodes if n is not primary][-1]
    real = rig.spawn; procs = []
    rig.spawn = lambda *a, **k: procs.append(real(*a, **k)) or procs[-1]
    via = {"direct": node["http"], "haproxy": rig.haproxy(rig.PORT + 41, [node["http"]]),
           "haproxytcp": rig.haproxy(rig.PORT + 42, [node["http"]], "tcp")}
    pid = dict(zip(list(via)[1:], procs))
    cases = [a for a in sys.argv[1:] if not a.startswith("--")] or [p + ":" + f for p in via for f in ("node-0.7", "node-2.5", "link-2.5", "proxy-2.5") if (p, f[:5]) != ("direct", "proxy")]
    bad = []
    for n, case in enumerate(cases):
        p, fault = case.split(":"); kind, secs = fault.split("-"); secs = float(secs)
        for what in ("put", "config"):
            id = "x%d" % n
            conn = rig.http.client.HTTPConnection(via[p], timeout=5)
            conn.request("GET", "/health/live"); conn.getresponse().read()
            t = time.time()
            if rig.CONTROL: heal = lambda: 0
            elif kind == "node": c.signal(node, signal.SIGSTOP); heal = lambda: c.signal(node, signal.SIGCONT)
            elif kind == "proxy": pid[p].send_signal(signal.SIGSTOP); heal = lambda: pid[p].send_signal(signal.SIGCONT)
            else: cut(node["http"].split(":")[1]); heal = lambda: tc("qdisc del dev lo root")
            time.sleep(.03)
            first = ("PUT", "/v1/listings/" + id, '{"title":"old"}') if what == "put" else ("PUT", "/v1/config/synonyms", '{"synonyms":[{"words":["old","stale"]}]}')
            conn.sock.settimeout(5 if rig.CONTROL else .25); conn.request(*first)
            try: conn.getresponse().read()
            except socket.timeout: pass
            conn.close()
            assert call(primary["http"], *first)[0] == 200
            r = call(primary["http"], "DELETE", "/v1/listings/" + id) if what == "put" else call(primary["http"], "PUT", "/v1/config/synonyms", '{"synonyms":[{"words":["new","fresh"]}]}')
            assert r[0] == 200, r
            time.sleep(max(0, t + secs - time.time())); heal(); took = time.time() - t
            time.sleep(3.5 if kind == "link" else 1)
            undone = c.get(id, primary["http"]) is not None if what == "put" else "stale" in str(call(primary["http"], "GET", "/v1/config/synonyms")[1])
            print("%-22s %-6s fault %.2f s: %s" % (case, what, took, "UNDONE" if undone else "holds"), flush=True)
            bad += [case + " " + what] * undone
    return bool(bad), "acknowledged changes were undone in: %s" % bad
rig.main(test)
