"""Plays as much of Kubernetes as the chart needs: each pod is its rendered command, in namespaces of its own."""

import os
import re
import shlex
import socket
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

Manifest = dict[str, Any]
DOMAIN = "shop.svc.cluster.local"
PATIENCE_S = 300


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def await_that(what: str, holds: Callable[[], object]) -> None:
    give_up_at = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < give_up_at, f"waited in vain for {what}"
        time.sleep(0.5)


class Network:
    """A bridge, and one file of hosts for all. The caller has a network and a mount namespace of its own."""

    def __init__(self, directory: Path) -> None:
        self.hosts = directory / "hosts"
        self.addresses = {"localhost": "127.0.0.1"}
        self.given = 1
        self.publish({})
        shell(f"""ip link add pods type bridge; ip address add 10.9.0.1/24 dev pods; ip link set pods up
                  mount --bind {self.hosts} /etc/hosts; mount -t tmpfs none /run""")

    def attach(self) -> tuple[str, str]:
        """Gives a new namespace and its address."""
        self.given += 1
        name, address = f"pod{self.given}", f"10.9.0.{self.given}"
        shell(f"""ip netns add {name}; ip link add {name} type veth peer name eth0 netns {name}
                  ip link set {name} master pods up; ip -n {name} address add {address}/24 dev eth0
                  ip -n {name} link set eth0 up; ip -n {name} link set lo up""")
        return name, address

    def publish(self, changes: dict[str, str]) -> None:
        self.addresses |= changes
        with self.hosts.open("r+" if self.hosts.exists() else "w") as file:
            file.write("".join(f"{address:15} {name}\n" for name, address in self.addresses.items()))


class Pod:
    def __init__(self, name: str, owner: Manifest, zone: str, volumes: dict[str, Path], network: Network) -> None:
        self.name = name
        self.owner = owner
        self.spec = owner["spec"]["template"]["spec"]
        (self.container,) = self.spec["containers"]
        self.network = network
        self.log = volumes["data"].with_suffix(".log")
        fields = {"metadata.name": name, "metadata.labels['topology.kubernetes.io/zone']": zone}
        self.environment = {
            each["name"]: each["value"] if "value" in each else fields[each["valueFrom"]["fieldRef"]["fieldPath"]]
            for each in self.container.get("env", [])
        }
        self.mounts = {"/opt/tessera": volumes["image"], "/opt/java": Path(os.environ["JAVA_HOME"])}
        self.mounts |= {each["mountPath"]: volumes[each["name"]] for each in self.container["volumeMounts"]}

    def start(self) -> None:
        """A pod gets a new address each time."""
        self.namespace, self.address = self.network.attach()
        if "serviceName" in self.owner["spec"]:
            self.network.publish({f"{self.name}.{self.owner['spec']['serviceName']}.{DOMAIN}": self.address})
        words = self.container["command"] + self.container["args"]
        expand = re.compile(r"\$\((\w+)\)")
        self.process = self.run([expand.sub(lambda name: self.environment[name[1]], word) for word in words])

    def run(self, command: list[str]) -> subprocess.Popen[bytes]:
        user = self.spec["securityContext"]
        # The mount of /tmp comes last, since it hides the other volumes.
        script = ["mount -t tmpfs none /opt", "mount -t tmpfs none /var/lib", "mount -t tmpfs none /run"]
        for path, source in sorted(self.mounts.items(), key=lambda mount: mount[0] == "/tmp"):
            script.append(f"mkdir -p {path}; mount --bind {shlex.quote(str(source))} {path}")
        script.append(f'exec setpriv --reuid={user["runAsUser"]} --regid={user["runAsGroup"]} --clear-groups "$@"')
        with self.log.open("a") as log:
            return subprocess.Popen(
                ["ip", "netns", "exec", self.namespace, "sh", "-ec", "\n".join(script), "sh", *command],
                env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "JAVA_HOME": "/opt/java", **self.environment},
                cwd="/",
                stdout=log,
                stderr=log,
            )

    def passes(self, probe: str) -> bool:
        assert self.process.poll() is None, f"{self.name} has ended"
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        request = self.container[probe].get("httpGet") or self.container[probe]["tcpSocket"]
        try:
            if "path" in request:
                # A kubelet does not verify certificates.
                tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
                tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
                opener = urllib.request.build_opener(
                    urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(0, tls)
                )
                opener.open(f"{request['scheme']}://{self.address}:{ports[request['port']]}{request['path']}", None, 5)
            else:
                socket.create_connection((self.address, ports[request["port"]]), 5).close()
        except OSError:
            return False
        return True

    def await_ready(self) -> None:
        for probe in ("startupProbe", "livenessProbe", "readinessProbe"):
            if probe in self.container:
                await_that(f"the {probe} of {self.name}", lambda probe=probe: self.passes(probe))

    def replace(self) -> None:
        """One step of a rolling update."""
        if "lifecycle" in self.container:
            assert self.run(self.container["lifecycle"]["preStop"]["exec"]["command"]).wait() == 0
        self.process.terminate()
        assert self.process.wait(PATIENCE_S) == 0
        shell(f"ip netns delete {self.namespace}")
        self.start()
        self.await_ready()
        time.sleep(self.owner["spec"].get("minReadySeconds", 0))
