"""With a partition down, the dashboard's badge does not name it. Needs Chromium. The control kills no node."""
import os
import re
import subprocess

from rig import CONTROL, main, until


def test(c):
    c.up(2, heap="320m")
    if not CONTROL:
        c.kill(*c.groups[1])
        until(lambda: c.read("p0") != 200, 60, "reads to stop")
    page = subprocess.check_output(
        ["chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
         "--disable-sync", "--user-data-dir=" + c.path("browser"), "--virtual-time-budget=5000", "--dump-dom", "http://%s/" % c.to("p0")]
        + ["--no-sandbox"] * (os.geteuid() == 0), text=True, timeout=120)
    badge = re.search(r'id="health"[^>]*>([^<]+)', page).group(1)
    return c.read("p0") != 200 and (badge.startswith("Serving") or "partition 1" not in badge.lower()), "the badge says: " + badge


main(test)
