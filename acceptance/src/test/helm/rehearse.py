"""Lints the release's Helm chart, installs it with no Kubernetes, and replaces every pod while a client sells.

It needs root, and a network and a mount namespace of its own. Its argument is the number of partitions.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tessera
import yaml
from kubelet import Manifest, Network, Pod

RELEASE = Path(__file__).resolve().parents[4] / "target/releases/current"
CHART = RELEASE / "deploy/helm"
USER = 10001


def output(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def render(partitions: int) -> list[Manifest]:
    values = [f"--set=partitions={partitions}", f"--set-file=schema={RELEASE}/examples/schema.json"]
    values.append("--set=nodes.javaOptions=-Xmx512m -XX:ActiveProcessorCount=4")
    output("helm", "lint", "--strict", CHART, *values)
    manifests = output("helm", "template", "search", CHART, "--namespace=shop", *values)
    return [manifest for manifest in yaml.safe_load_all(manifests) if manifest]


def check_a_fifth_row_is_whole() -> None:
    """Nodes are placed evenly, and the primary's group takes up to four."""
    values = "--set=partitions=2,nodes.perPartition=5"
    manifests = yaml.safe_load_all(
        output("helm", "template", "search", CHART, "--show-only=templates/nodes.yaml", values)
    )
    assert [each["spec"]["replicas"] for each in manifests if each["kind"] == "StatefulSet"] == [2 * 5 + 4]


def folder(path: Path) -> Path:
    path.mkdir()
    os.chown(path, USER, USER)
    return path


def pods_of(manifests: list[Manifest], directory: Path, network: Network) -> list[Pod]:
    shared = {"image": RELEASE, "secrets": directory / "secret", "schema": folder(directory / "schema")}
    (schema,) = (each["data"] for each in manifests if each["kind"] == "ConfigMap")
    (shared["schema"] / "schema.json").write_text(schema["schema.json"])
    pods = []
    for owner in (each for each in manifests if each["kind"] in ("StatefulSet", "Job")):
        for ordinal in range(owner["spec"].get("replicas", 1)):
            name = f"{owner['metadata']['name']}-{ordinal}"
            own = {"data": folder(directory / name), "tmp": folder(directory / f"{name}-tmp")}
            pods.append(Pod(name, owner, "abc"[ordinal % 3], shared | own, network))
    return pods


def rehearse(pods: list[Pod], network: Network, secrets: Path, partitions: int) -> None:
    coordinators, nodes, (init,) = (
        [pod for pod in pods if kind in pod.name] for kind in ("coordinator", "node", "init")
    )
    # The others start before the coordinators have names.
    for pod in [init, *nodes, *coordinators]:
        pod.start()
    for pod in coordinators:
        pod.await_ready()
        assert pod.run(["touch", "/var/lib/tessera/coordinator/new"]).wait() == 0
    assert init.process.wait(300) == 0
    for pod in nodes:
        pod.await_ready()

    network.publish({"search-tessera.shop": nodes[0].address})
    command = RELEASE / "bin/tessera"
    status = output(command, "status", "--to=search-tessera.shop:7400", "--secrets", secrets, "--wait=5m", "--json")
    cluster = json.loads(status)["cluster"]
    assert cluster["can_lose_zone"] and cluster.get("partitions", 1) == partitions, cluster
    ca = secrets.parent.with_name("ca.pem")
    ca.write_text(output(command, "secrets", "ca", secrets))
    key = output(command, "secrets", "key", secrets, "write").strip()
    shop = tessera.connect("search-tessera.shop:7400", key=key, ca=ca, read_timeout=90, write_timeout=90)
    shop.put({"id": "a1", "title": "Red kettle", "colour": "red", "sold": 0})

    with ThreadPoolExecutor() as threads:
        # With partitions, one row stands for all.
        rolled = (coordinators, nodes) if partitions == 1 else (nodes[-3:],)
        updates = [threads.submit(lambda kind=kind: [pod.replace() for pod in reversed(kind)]) for kind in rolled]
        sold = 0
        while not all(update.done() for update in updates):
            shop.write([{"patch": {"id": "a1"}, "add": {"sold": 1}}])
            sold += 1
            assert [hit["sold"] for hit in shop.search(q="kettle", filter={"colour": "red"})["hits"]] == [sold]
        print(f"{sold} sales while {sum(len(update.result()) for update in updates)} pods were replaced")
        assert sold > 0


def main() -> None:
    check_a_fifth_row_is_whole()
    partitions = int(sys.argv[1])
    directory = Path(tempfile.mkdtemp(prefix="tessera-helm-"))
    secrets = folder(directory / "secret") / "secrets"
    output(RELEASE / "bin/tessera", "secrets", "create", secrets)
    os.chown(secrets, 0, USER)
    secrets.chmod(0o440)
    network = Network(directory)
    pods = pods_of(render(partitions), directory, network)
    try:
        rehearse(pods, network, secrets, partitions)
    except BaseException:
        for log in sorted(directory.glob("*.log")):
            print(f"The end of {log.name}:", *log.read_text().splitlines()[-20:], sep="\n", flush=True)
        raise
    finally:
        for process in (pod.process for pod in pods if hasattr(pod, "process")):
            process.kill()
            process.wait()
        shutil.rmtree(directory)


if __name__ == "__main__":
    main()
