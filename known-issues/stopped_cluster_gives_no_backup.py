"""After a power cut the primary does not return, so the cluster waits. Both standbys have every write, and neither gives a backup.

  --control  the primary returns too
"""
import time

from rig import CONTROL, main, puts, tessera


def test(c):
    names = c.plain(3)
    c.write(names[0], puts("a", 2))
    time.sleep(2)
    c.kill(*names)
    for name in names if CONTROL else names[1:]:
        c.node(name)
    time.sleep(20)
    code, out = tessera("backup", "take", "--to", c.to(names[1]), "--dir", c.path("backups"))
    return bool(code), out


main(test)
