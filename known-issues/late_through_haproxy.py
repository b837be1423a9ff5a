"""A client gives a put up and closes its connection. Its delete of the listing is acknowledged, and the put then brings the listing back.

HAProxy, with its default options, stands still for 2.5 s. --control waits for the put's answer.
"""
import http.client
import signal
import threading
import time

from rig import CONTROL, PORT, call, lines, main, until

ROUNDS = 5


def test(c):
    primary, other, _ = c.plain(3)
    port = PORT + 75
    with open(c.path("haproxy.cfg"), "w") as config:
        config.write("global\n maxconn 100\ndefaults\n mode http\n timeout connect 5s\n timeout client 60s\n timeout server 60s\n"
                     f"listen l\n bind 127.0.0.1:{port}\n server s {c.to(other)}\n")
    proxy = c.run("haproxy", ["haproxy", "-db", "-f", config.name])
    until(lambda: call(port, "GET", "/health/live")[0] == 200, 120, "the proxy")
    for number in range(ROUNDS):
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=10)
        connection.request("GET", "/health/live")
        connection.getresponse().read()
        proxy.send_signal(signal.SIGSTOP)
        resume = threading.Timer(2.5, proxy.send_signal, [signal.SIGCONT])
        resume.start()
        connection.request("POST", "/v1/writes", lines([{"put": {"id": f"x{number}"}}]))
        connection.sock.settimeout(15 if CONTROL else 0.25)
        try:
            connection.getresponse().read()
        except TimeoutError:
            pass
        connection.close()
        c.write(primary, [{"delete": {"id": f"x{number}"}}])
        resume.join()
        time.sleep(1)
    back = [number for number in range(ROUNDS) if c.get(primary, f"/v1/listings?id=x{number}&fresh=true")]
    return bool(back), f"{len(back)} of {ROUNDS} deleted listings came back"


main(test)
