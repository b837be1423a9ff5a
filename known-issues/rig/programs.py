"""Starts the programs of this release and of earlier ones."""
import os
import pathlib
import subprocess

from .case import CannotTell

HERE = pathlib.Path(__file__).resolve().parent
CHECKOUT = HERE.parent.parent
TESSERA = os.environ["TESSERA"]
FLAGS = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -XX:-UsePerfData"
JAVA = "-Xmx320m " + FLAGS
ENV = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {"TESSERA_JAVA_OPTS": JAVA, "AWS_EC2_METADATA_DISABLED": "true"}
JDK = ["bash", "-c", 'source "$0"; require_jdk; exec "$JAVA_HOME/bin/java" "$@"', CHECKOUT / "bin" / "lib.sh"]
STARTED = []


def earlier(commit):
    """The launcher of a release that `bin/unpack-release` has built."""
    return str(CHECKOUT / "target" / "releases" / commit / "bin" / "tessera")


def start(*args, program=None, env=None):
    job = subprocess.Popen([program or TESSERA, *map(str, args)], env=ENV | (env or {}), stdin=subprocess.DEVNULL,
                           stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    STARTED.append(job)
    return job


def finish(job, timeout=170):
    """(exit status, output). The status is None if it had to be killed."""
    try:
        out, code = job.communicate(timeout=timeout)[0], job.returncode
    except subprocess.TimeoutExpired:
        job.kill()
        out, code = job.communicate()[0], None
    return code, "\n".join(x for x in out.splitlines() if not x.startswith("WARNING"))


def tessera(*args, timeout=170, **more):
    return finish(start(*args, **more), timeout)


def must(*args, **more):
    code, out = tessera(*args, **more)
    if code != 0:
        raise CannotTell("%s: %s" % (" ".join(map(str, args[:2])), out))
    return out
