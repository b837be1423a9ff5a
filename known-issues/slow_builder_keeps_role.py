"""A builder that is slow but alive keeps its role, though two sound standbys wait. The whole cluster suffers for as long as that lasts.

Each of the builder's syncs takes 3 s, by strace. --control does that to a standby instead.
"""
import statistics
import threading
import time

from rig import CONTROL, CannotTell, main, say


def test(c):
    c.up(2, size=3, heap="320m")
    primary, builder = c.leader("primary"), c.leader(0)
    batch = [{"put": {"id": f"a{number}", "title": f"red kettle {number}"}} for number in range(20)]
    for _ in range(30):
        c.write(primary, batch)
    victim = next(name for name in c.groups[0] if name != builder) if CONTROL else builder
    tracer = c.run("strace", ["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(c.procs[victim].pid),
                                  "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=3s"])
    start, writes, reads = time.monotonic(), [], []

    def repeat(request, outcomes):
        while (began := time.monotonic()) < start + 60:
            status, _ = request()
            if began > start + 30:
                outcomes.append((status, time.monotonic() - began))
            time.sleep(0.2)

    sell, shop = (lambda: c.try_write(primary, batch, timeout=20), writes), (lambda: c.call(primary, "GET", "/v1/search?q=kettle"), reads)
    threads = [threading.Thread(target=repeat, args=each) for each in (sell, sell, sell, shop)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if tracer.poll() is not None:
        raise CannotTell("strace could not attach")
    failed = lambda outcomes: sum(status != 200 for status, _ in outcomes)
    median, kept = statistics.median(took for _, took in writes), c.status(builder).get("role") == "builder"
    say("can_fail_over:", c.call(primary, "GET", "/v1/cluster")[1].get("can_fail_over"))
    return kept and (median > 3 or failed(writes) > len(writes) / 10), (
        f"after 60 s the builder {'keeps its role' if kept else 'is replaced'}; in the last 30 s {failed(writes)} of {len(writes)} batches "
        f"and {failed(reads)} of {len(reads)} searches failed, and the median batch took {median:.1f} s")


main(test)
