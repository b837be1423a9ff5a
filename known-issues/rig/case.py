"""A case's arguments, its output and its waits."""
import sys
import time

CONTROL = "--control" in sys.argv
ARGUMENTS = [word for word in sys.argv[1:] if not word.startswith("--")]
PORT = 24000
BEGAN = time.monotonic()


class CannotTell(Exception):
    pass


def say(*words):
    print("%6.1f" % (time.monotonic() - BEGAN), *words, flush=True)


def until(test, seconds, what=None):
    """Gives the test's first true value. Without one it gives None, or raises if it is told what is awaited."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if got := test():
            return got
        time.sleep(0.3)
    if what:
        raise CannotTell("timed out waiting for " + what)
