"""The primary's disk is copied while a batch is in flight, which is then acknowledged. All disks are lost, and the copy is put back.
The new standby's quota has no room for that batch. `recover` must not drop its last copy unless the operator names it. Needs gcc.
  --control  the new standby has room
"""
import concurrent.futures
import os
import shutil
import signal
import subprocess

from recovery_keeps_batch_over_quota import QUOTA
from rig import CONTROL, CannotTell, main, say, tessera, until


def empty(c, name):
    subprocess.check_call(["find", c.path(name), "-mindepth", "1", "-delete"])


def resize(c, name, size):
    subprocess.check_call(["mount", "-o", "remount,size=" + size, c.path(name)])


def test(c):
    library = c.preload(QUOTA)
    c.env = lambda name: {"LD_PRELOAD": library} if name[0] == "p" else {}
    for name in ("p0", "p1", "p2"):
        c.small_disk(name, "200m")
    c.up(1, size=3, heap="1g", flags="-XX:ActiveProcessorCount=2", index_memory="2GiB")
    primary = c.leader("primary")
    second, lost = standbys = [name for name in c.names if name != primary]
    for name in standbys:
        resize(c, name, "%dk" % (shutil.disk_usage(c.path(name)).used // 1024 + 8192))
    batch = [{"put": {"id": f"k{n}", "title": "kettle", "details": os.urandom(4000).hex()}} for n in range(2800)]
    written = concurrent.futures.ThreadPoolExecutor().submit(c.write, primary, batch, 120)
    until(lambda: all(c.status(node).get("free_disk_bytes", 1 << 40) < 1 << 30 for node in standbys), 120, "the standbys to meet their quotas")
    c.send(signal.SIGSTOP, primary)
    shutil.copytree(c.path(primary), c.path("copy"))
    c.send(signal.SIGCONT, primary)
    for name in standbys:
        resize(c, name, "200m")
    token = written.result()["token"]
    say("acknowledged under", c.leader("primary"), "and copied from", primary)
    until(lambda: c.leader("primary") == primary or c.call(primary, "POST", "/v1/cluster/handover", {"successor": primary})[0] == 200, 90, "a handover")

    c.kill(*c.names)
    for name in (primary, second):
        empty(c, name)
    shutil.copytree(c.path("copy"), c.path(primary), dirs_exist_ok=True)
    resize(c, second, "200m" if CONTROL else "16m")
    c.node(primary)
    c.node(second)
    until(lambda: c.view(primary).get("waiting_for") and c.status(second), 90, "the cluster to wait")
    code, said = tessera("recover", "--to", c.to(primary), "--accept-data-loss", "--give-up", lost)
    if code != 0 and "last-batches" not in said:
        raise CannotTell(said)
    if code != 0:
        return False, said
    kept = c.fresh_ids(primary)
    return not kept, "%d of the batch are found, and its token gets %s. %s" % (len(kept), str(c.ids(primary, "token=" + token))[:40], said)


main(test)
