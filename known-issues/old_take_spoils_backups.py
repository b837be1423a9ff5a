"""A cluster of 0.3.0 is restored with this release, which backs up into the same directory. The old cluster's nightly `take` then deletes the new backups' files.

--control makes that last take with this release's command.
"""
import os

from rig import CONTROL, PORT, TESSERA, Cluster, earlier, main, must, say, tessera, until


def test(c):
    old, backups = earlier("b0245f45"), c.path("backups")
    c.program = old
    first = c.up(1)[0]
    c.write(first, [{"put": {"id": "a"}}])
    must("backup", "take", "--to", c.to(first), "--dir", backups, program=old)
    after = Cluster(PORT + 100)
    after.coordinators()
    must("restore", "--from", backups, "--name", "m0", "--data", after.path("m0"), "--coordinators", after.ensemble)
    after.node("m0")
    after.node("m1")
    after.write("m0", [{"put": {"id": f"b{number}", "title": os.urandom(20).hex()}} for number in range(5000)])
    until(lambda: tessera("backup", "take", "--to", after.to("m0"), "--dir", backups)[0] == 0, 120, "a backup")
    must("backup", "verify", "--dir", backups)
    taken = tessera("backup", "take", "--to", c.to(first), "--dir", backups, program=TESSERA if CONTROL else old)
    status, output = tessera("backup", "verify", "--dir", backups)
    say(taken, output)
    return status != 0, f"the old cluster's take exits with {taken[0]}, and verify then with {status}: {output.splitlines()[-1]}"


main(test)
