#!/usr/bin/env python3
"""A cluster with secrets on an existing ZooKeeper (the release's own jar, as a plain server), set up as docs/security.md says. The cluster is
stopped, the authority is replaced, and the ensemble is told to trust the new one too. Needs openssl. --control keeps the authority.
"""
from rig import *


def test(rig):
    home = os.path.dirname(os.path.dirname(os.path.realpath(NEW)))
    java = os.path.join(os.environ["JAVA_HOME"], "bin", "java") if "JAVA_HOME" in os.environ else "java"
    c = rig.cluster(coordinators=1)
    if subprocess.call(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2", "-subj", "/CN=localhost", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-keyout", c.path("zk.key"), "-out", c.path("zk.pem")], stderr=subprocess.DEVNULL):
        raise CannotRun("needs openssl")
    save = lambda name, text: open(c.path(name), "w").write(text)
    save("zk.store", open(c.path("zk.pem")).read() + open(c.path("zk.key")).read())
    for name in ("old", "new"):
        must("secrets", "create", c.path(name))
    save("trusted.pem", "".join(must("secrets", "ca", c.path(name)) + "\n" for name in ("old", "new")))
    save("zoo.cfg", "\n".join(["dataDir=" + c.path("zk"), "secureClientPort=%d" % (c.base + 20), "secureClientPortAddress=127.0.0.1", "admin.enableServer=false",
                               "serverCnxnFactory=org.apache.zookeeper.server.NettyServerCnxnFactory", "ssl.hostnameVerification=false",
                               "ssl.keyStore.location=" + c.path("zk.store"), "ssl.keyStore.type=PEM",
                               "ssl.trustStore.location=" + c.path("trusted.pem"), "ssl.trustStore.type=PEM", ""]))
    rig.procs.append(subprocess.Popen([java, "-Xmx128m", "-cp", os.path.join(home, "lib", "*"), "org.apache.zookeeper.server.ZooKeeperServerMain", c.path("zoo.cfg")],
                                      stdout=open(c.path("zk.log"), "w"), stderr=subprocess.STDOUT))
    tls = lambda name: ["--secrets", c.path(name), "--coordinator-ca", c.path("zk.pem")]
    c.init(*tls("old"))

    def run(name):
        for n in (1, 2, 3):
            c.node(n, more=tls(name))
        return tessera("status", "--to", c.to(1), "--secrets", c.path(name), "--wait", "40s")

    if run("old")[0]:
        raise CannotRun("the cluster did not start")
    c.stop("h1", "h2", "h3")
    code, out = run("old" if CONTROL else "new")
    return code != 0, "%s %s" % (out.splitlines()[-1], [x for x in c.log("h1").splitlines() if "ERROR" in x][:1])


main(test)
