"""The HAProxy of deploy/ stands still for 3 s. Sellers time out, close their connections, and a newer price is written through a node.
HAProxy wakes, but keeps losing its core for 10 ms, as on a busy machine. No abandoned write may be applied.
Usage: shipped_haproxy.py [--control]. In the control HAProxy is never stopped."""
import http.client, json, os, shutil, signal, ssl, subprocess, time
import rig
from rig import path, save, tessera

RELEASE = os.path.dirname(os.path.dirname(os.path.realpath(rig.TESSERA)))
SELLERS = 300
ROUNDS = 4


class Secure(rig.Cluster):
    def __init__(self):
        secrets = path("secrets")
        tessera("secrets", "create", secrets)
        authority = tessera("secrets", "ca", secrets).stdout
        self.head = {"Authorization": "Bearer " + tessera("secrets", "key", secrets, "write").stdout.strip()}
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=localhost",
                        "-keyout", path("key.pem"), "-out", path("own.pem")], check=True, capture_output=True)
        own = open(path("own.pem")).read()
        save("ca.pem", authority)
        save("proxy.pem", own + open(path("key.pem")).read())
        self.tls = ssl.create_default_context(cadata=authority + own)
        self.tls.check_hostname = False
        super().__init__(options=["--secrets", secrets])

    def connect(self, address):
        return http.client.HTTPSConnection(address, timeout=30, context=self.tls)

    def post(self, address, target, body):
        link = self.connect(address)
        link.request("POST", target, body.encode(), self.head)
        answer = link.getresponse()
        text = answer.read()
        link.close()
        return json.loads(text) if answer.status == 200 else None

    def haproxy(self, port):
        """Only hosts, ports and paths are changed. Every node's certificate names localhost."""
        text = open(os.path.join(RELEASE, "deploy", "haproxy.cfg")).read()
        text = text.replace(":7443", "127.0.0.1:%d" % port).replace("/etc/tessera", rig.DIR).replace("verifyhost tessera", "verifyhost localhost")
        for i, node in enumerate(self.nodes):
            text = text.replace("h%d:7400" % (i + 1), node["http"])
        program = shutil.which("haproxy") or shutil.which("haproxy", path="/usr/sbin")
        child = rig.spawn([program, "-db", "-f", save("haproxy.cfg", text)], stderr=subprocess.DEVNULL)
        address = "127.0.0.1:%d" % port
        rig.until("HAProxy", lambda: self.post(address, "/v1/search", "{}"))
        return address, child


def put(seller, price):
    return json.dumps({"put": {"id": "a%d" % seller, "price": price}})


def stutter(proxy, seconds):
    end = time.time() + seconds
    while time.time() < end:
        proxy.send_signal(signal.SIGCONT)
        time.sleep(.001)
        proxy.send_signal(signal.SIGSTOP)
        time.sleep(.01)
    proxy.send_signal(signal.SIGCONT)


def test():
    c = Secure()
    front, proxy = c.haproxy(rig.PORT + 50)
    undone = []
    while len(undone) < ROUNDS and not any(undone):
        links = [c.connect(front) for _ in range(SELLERS)]
        for seller, link in enumerate(links):
            link.request("POST", "/v1/writes", put(seller, 1).encode(), c.head)
        served = sum((answer := link.getresponse()).read() and answer.status == 200 for link in links)
        assert served, "HAProxy passes no write on"
        if not rig.CONTROL:
            proxy.send_signal(signal.SIGSTOP)
        for seller, link in enumerate(links):
            link.request("POST", "/v1/writes", put(seller, 2).encode(), c.head)
        time.sleep(2)
        for link in links:
            link.close()
        time.sleep(1)
        assert c.post(c.address, "/v1/writes", "\n".join(put(seller, 3) for seller in range(SELLERS)))
        if not rig.CONTROL:
            stutter(proxy, 3)
        time.sleep(2)
        found = c.post(c.address, "/v1/search", json.dumps({"fresh": True, "wait_ms": 5000, "limit": 0, "filter": {"price": 2}}))
        undone.append(found["total"]["value"])
    return any(undone), "of %d acknowledged prices, abandoned writes undid in each round: %s" % (SELLERS, undone)


rig.main(test)
