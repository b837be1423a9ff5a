#!/usr/bin/env python3
"""An HTTP/1.0 export under TLS, whose client shuts its sending side (close_notify), is cut and ends as a whole one does.

socat and stunnel do that when their input ends. --control sends no close_notify.
"""
import json, socket, ssl, time
import rig


def test():
    secrets = rig.path("secrets")
    rig.tessera("secrets", "create", secrets)
    c = rig.Cluster(replicas=1, options=["--secrets", secrets])
    feed = "".join(json.dumps({"id": "a%d" % i, "notes": "x" * 500}) + "\n" for i in range(20000))
    c.run("import", rig.save("feed.ndjson", feed), "--secrets", secrets)
    key = rig.tessera("secrets", "key", secrets, "export").stdout.strip()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.load_verify_locations(cadata=rig.tessera("secrets", "ca", secrets).stdout)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(incoming, outgoing, server_hostname="localhost")
    wire = socket.create_connection(("127.0.0.1", int(c.address.split(":")[1])), 10)

    def step(action):
        while True:
            try:
                return action()
            except ssl.SSLWantReadError:
                if outgoing.pending:
                    wire.sendall(outgoing.read())
                data = wire.recv(4096)
                incoming.write(data) if data else incoming.write_eof()

    step(tls.do_handshake)
    tls.write(b'POST /v1/export HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: 14\r\n\r\n{"fresh":true}' % key.encode())
    body = step(lambda: tls.read(65536))
    if not rig.CONTROL:
        time.sleep(1)
        held = incoming.read()
        try:
            tls.unwrap()
        except ssl.SSLWantReadError:
            wire.sendall(outgoing.read())
        incoming.write(held)
    ending = "close_notify"
    try:
        while piece := step(lambda: tls.read(65536)):
            body += piece
    except ssl.SSLZeroReturnError:
        pass
    except OSError as failure:
        ending = repr(failure)
    return ending == "close_notify" and b'"done"' not in body, "%d of 20000 listings, and then %s" % (body.count(b'{"listing"'), ending)


rig.main(test)
