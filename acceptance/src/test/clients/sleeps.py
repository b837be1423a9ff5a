"""The machine sleeps for ten minutes in the pause after a write's first try. Only its wall clock shows that."""

import contextlib
import sys
import time

import tessera

shop = tessera.connect(sys.argv[1], discover=False)
woken = time.time() + 600


def sleep(_):
    time.time = lambda: woken


time.sleep = sleep
with contextlib.suppress(tessera.OutcomeUnknownError):
    sys.exit(f"it was sent again: {shop.put({'id': 'a'})}")
