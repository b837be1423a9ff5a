"""One slip raises the version floor above every version to come. New listings are refused for good.

digit   One listing was deleted "for all time". --version-floor gets a digit too many, and the guard passes it.
unit    Versions are seconds, but one old delete had milliseconds. --version-unit ms is set, and corrected 5 s later.
--control leaves that one delete out.
"""
import time

from rig import ARGUMENTS, CONTROL, main, say, tessera


def test(c):
    node = c.up(1)[0]
    seconds = int(time.time())
    c.write(node, [{"put": {"id": f"a{number}"}, "version": seconds - number} for number in range(10)] + [{"delete": {"id": "a0"}, "version": seconds + 1}])
    by_digit = ARGUMENTS == ["digit"]
    if not CONTROL:
        c.write(node, [{"delete": {"id": "banned"}, "version": 2**63 - 1 if by_digit else (seconds - 3 * 86400) * 1000}])
    if by_digit:
        say(tessera("set", "--to", c.to(node), "--version-floor", str((seconds - 86400) * 10)))
    else:
        say(tessera("set", "--to", c.to(node), "--version-unit", "ms"))
        time.sleep(5)
        say(tessera("set", "--to", c.to(node), "--version-unit", "s"))
    say("lowering it:", tessera("set", "--to", c.to(node), "--version-floor", "0"))
    floor = c.status(node)["version_floor"]
    status, answer = c.try_write(node, [{"put": {"id": "new"}, "version": int(time.time())}])
    return status == 412, f"the floor is {floor}, and a new listing of version {int(time.time())} gets {status} {answer.get('code', '')}"


main(test)
