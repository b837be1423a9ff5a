"""After a power cut, two of three containers return with their data and addresses, a new boot id and a new hardware address. `recover` is refused.

  --control  the hardware address stays, as on a plain machine
"""
import subprocess
import time
import uuid

from rig import CONTROL, CannotTell, main, puts, tessera

OTHER_BOOT_ID = r'''#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#define WRAP(f) int f(const char *path, int flags, int mode) { \
  return ((int (*)(const char *, int, int)) dlsym(RTLD_NEXT, #f))(strstr(path, "random/boot_id") ? "%s" : path, flags, mode); }
WRAP(open) WRAP(open64)
'''


def ip(words):
    subprocess.check_call(["ip", *words.split()])


def boot(c):
    with open(c.path("boot"), "w") as file:
        print(uuid.uuid4(), file=file)


def test(c):
    for words in ("link add eth0 type veth peer name out0", "addr add 10.9.9.2/24 dev eth0", "link set eth0 up"):
        ip(words)
    boot(c)
    library = c.preload(OTHER_BOOT_ID % c.path("boot"))
    c.env = lambda name: {"LD_PRELOAD": library}
    names = c.plain(3)
    c.write(names[0], puts("a", 2))
    c.kill(*names)
    boot(c)
    if not CONTROL:
        ip("link set eth0 address 02:11:22:33:44:55")
    for name in names[1:]:
        c.node(name)
    time.sleep(20)
    code, out = tessera("recover", "--to", c.to(names[1]), "--accept-data-loss")
    if code and "no member of the group answers" not in out:
        raise CannotTell(out)
    return bool(code), out


main(test)
