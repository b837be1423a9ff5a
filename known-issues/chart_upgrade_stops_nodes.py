"""An upgrade of the Helm chart that sets only the image's tag must keep the number of nodes, or be refused.

It renders the chart, and needs helm. With --control the upgrade repeats the number of partitions.
"""
import os
import pathlib
import re
import shutil
import subprocess

from rig import CONTROL, TESSERA, CannotTell, main

CHART = pathlib.Path(TESSERA).parent.parent / "deploy" / "helm"


def nodes(*options):
    """None if the chart refuses."""
    helm = shutil.which("helm", path=os.pathsep.join([os.environ.get("TOOLS_BIN", ""), os.environ["PATH"]]))
    if not helm:
        raise CannotTell("it needs helm")
    done = subprocess.run([helm, "template", "search", CHART, "--show-only=templates/nodes.yaml", *options], capture_output=True, text=True)
    return None if done.returncode else int(re.search(r"replicas: (\d+)", done.stdout).group(1))


def test(_):
    before = nodes("--set=partitions=4")
    after = nodes("--is-upgrade", "--set=image.tag=next", *["--set=partitions=4"] * CONTROL)
    return after not in (before, None), "the installation has %s nodes, and the upgrade %s" % (before, after)


main(test)
