#!/usr/bin/env python3
"""Runs the tests of a finished build, each job in a JVM and a network namespace of its own.

bin/test builds, and then calls this. A job is one class, or a few short ones that only compute. The longest jobs
start first, and those with real clusters once the others leave them room. Each class's time is printed, and the output is
kept in target/tests.
"""
import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from enum import Enum
from math import ceil
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

from processors import busy_share, own_share

ROOT = Path(__file__).resolve().parent.parent
LOGS = ROOT / "target" / "tests"
TIMES = ROOT / ".ci" / "times.txt"
TOOLS_PATH = os.pathsep.join(filter(None, [os.environ.get("TOOLS_BIN"), os.environ["PATH"]]))
HUGE_PAGES = Path("/sys/kernel/mm/transparent_hugepage/enabled")
CORES = len(os.sched_getaffinity(0))
LIMIT_S = 4800
UNKNOWN_S = 60
# Short classes share a JVM, since compiling the product anew would take most of their time.
CLASSES_IN_A_BUNDLE = defaultdict(lambda: 10, sim=20)
KEEPS_TIME = re.compile(r"Timeout|nanoTime|Thread\.sleep")
SHOWN_CHARS = 30_000
SUMMARY_CHARS = 8000
# A cluster that is short of processors rightly changes its primary, which its test does not expect.
ROOM_FOR_A_CLUSTER = 0.6
CORES_FOR_A_CLUSTER_ON_A_BUSY_MACHINE = 8
ISOLATED = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
QUICK_OF_CLUSTERS = re.compile(r"\b(ApiContractIT|PartitionedAnswersIT)\b")
NOT_QUICK = re.compile(r"\bWeakeningTest\b|^models$")


class Pool(Enum):
    """The value is the number of cores for each job that runs at once."""

    CLUSTERS = 4
    TIMED = 8
    # These keep no time, so they get only the cycles that the others leave.
    COMPUTING = 3


POOLS = {"acceptance": Pool.CLUSTERS} | dict.fromkeys(["index", "store", "verify", "sim"], Pool.COMPUTING)


class Job(NamedTuple):
    name: str
    pool: Pool
    directory: Path
    command: list[str]


class Result(NamedTuple):
    name: str
    seconds: float
    is_failure: bool
    passed: int
    failed: int
    skipped: int

    @property
    def log(self) -> Path:
        return log_of(self.name)


def log_of(name: str) -> Path:
    return LOGS / (name.replace("/", ".") + ".log")


def pom_value(module: Path, path: str) -> str:
    """The module's own, or else the root's."""
    found = (ElementTree.parse(each / "pom.xml").findtext(path.replace("/", "/{*}")) for each in (module, ROOT))
    return next(value for value in found if value)


def cheaper_jvm(module: str, name: str) -> str:
    """The optimising compiler would take over half of most jobs' time. See journal/cheaper-seeds.md."""
    if name in ("WeakeningTest", "UnaidedSearchTest"):
        return "-XX:+UseParallelGC -XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m"
    if module == "sim":
        inlining = "" if "everySeed" in name else " -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000"
        return "-XX:+UseParallelGC -XX:+UseCompactObjectHeaders" + inlining
    if name.endswith("-bits"):
        return ""  # These are for what that compiler makes of vectors.
    return ("-XX:+UseParallelGC -XX:ParallelGCThreads=4 -XX:Tier4InvocationThreshold=150000"
            " -XX:Tier4MinInvocationThreshold=20000 -XX:Tier4CompileThreshold=450000 -XX:Tier4BackEdgeThreshold=400000")


def junit(module: Path, pool: Pool, name: str, selection: list[str], options: list[str]) -> Job:
    target = module / "target"
    class_path = [str(target / "test-classes"), str(target / "classes"), (target / "test.classpath").read_text()]
    jvm = pom_value(module, "./properties/test.jvm").replace("${test.heap}", pom_value(module, "./properties/test.heap"))
    jvm = jvm.replace("${project.version}", pom_value(ROOT, "./version"))
    if HUGE_PAGES.exists() and "[madvise]" in HUGE_PAGES.read_text():
        jvm += " -XX:+UseTransparentHugePages"
    if pool is Pool.COMPUTING:
        jvm += " " + cheaper_jvm(module.name, name)
    if pool is Pool.CLUSTERS:
        options = [*options, f"-Dtessera.home={ROOT}"]
    return Job(f"{module.name}/{name}", pool, module, [
        *ISOLATED, *(["chrt", "--idle", "0"] if pool is Pool.COMPUTING else []),
        os.environ["JAVA_HOME"] + "/bin/java", "-ea", *jvm.split(), *options, "-cp", ":".join(class_path),
        "org.junit.platform.console.ConsoleLauncher", "execute", "--disable-banner", "--disable-ansi-colors",
        "--fail-if-no-tests", "--details=tree", "--reports-dir", str(log_of(f"{module.name}/{name}").with_suffix("")),
        "--include-classname=.*", *selection])


def jobs_of(module: Path, times: dict[str, float], options: list[str], may_bundle: bool) -> list[Job]:
    """A method that times.txt names is a job of its own, and its class's job has all the others."""
    jobs = []
    short = []
    sources = module / "src" / "test" / "java"
    tests = [file for file in sorted(sources.rglob("*.java")) if re.search("(Test|IT)$", file.stem)]
    for file in tests:
        text = file.read_text()
        if re.search(rf"^(public )?abstract class {file.stem}\b", text, re.MULTILINE):
            continue
        select = ["--select-class", ".".join(file.relative_to(sources).with_suffix("").parts)]
        pool = POOLS.get(module.name, Pool.TIMED)
        if pool is Pool.COMPUTING and KEEPS_TIME.search(text):
            pool = Pool.TIMED
        prefix = f"{module.name}/{file.stem}#"
        apart = [name.removeprefix(prefix) for name in times if name.startswith(prefix)]
        apart = [method for method in apart if f" {method}(" in text]
        jobs += [junit(module, pool, f"{file.stem}#{method}", [*select, f"--include-methodname=.*#{method}"], options)
                 for method in apart]
        is_short = not apart and f"{module.name}/{file.stem}" not in times
        # What other classes have left may be freed while this one weighs the heap.
        if may_bundle and pool is Pool.COMPUTING and is_short and "System.gc()" not in text:
            short.append(select)
        else:
            others = [f"--exclude-methodname=.*#{method}" for method in apart]
            jobs.append(junit(module, pool, file.stem, [*select, *others], options))
        # The answers must be the same with AVX2's vectors and with Arm's.
        if '@Tag("vectors")' in text:
            jobs += [junit(module, pool, f"{file.stem}-{bits}-bits", [*select, "--include-tag=vectors"],
                           [*options, f"-XX:MaxVectorSize={bits // 8}", f"-Dtessera.maxVectorBits={bits}"])
                     for bits in (256, 128)]
    bundles = ceil(len(short) / CLASSES_IN_A_BUNDLE[module.name])
    return jobs + [junit(module, Pool.COMPUTING, f"bundle-{n + 1}", sum(short[n::bundles], []), options) for n in range(bundles)]


def times_of(result: Result) -> dict[str, float]:
    """A bundle gives those of its classes."""
    module, is_bundle, _ = result.name.partition("/bundle-")
    if not is_bundle:
        return {result.name: result.seconds}
    times: defaultdict[str, float] = defaultdict(float)
    for report in result.log.with_suffix("").glob("TEST-*.xml"):
        for case in ElementTree.parse(report).iter("testcase"):
            times[module + "/" + case.attrib["classname"].rpartition(".")[2].partition("$")[0]] += float(case.attrib["time"])
    return times


def run(job: Job) -> Result:
    start = time.monotonic()
    with log_of(job.name).open("w") as log, own_share(job.name, job.pool is Pool.COMPUTING) as enter:
        process = subprocess.Popen([*enter, *job.command], cwd=job.directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        try:
            status = process.wait(LIMIT_S)
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGQUIT)  # A JVM prints its threads.
            time.sleep(5)
            process.kill()
            status = process.wait()
    counts = {kind: int(count) for count, kind in
              re.findall(r"^\[ *(\d+) tests (\w+) *]$", log_of(job.name).read_text(errors="replace"), re.MULTILINE)}
    # A test that ends its JVM leaves no counts.
    is_failure = status != 0 or ("--select-class" in job.command and not counts)
    result = Result(job.name, time.monotonic() - start, is_failure, counts.get("successful", int(not is_failure)),
                    max(counts.get("failed", 0), is_failure), counts.get("skipped", 0) + counts.get("aborted", 0))
    within = "".join(f"{seconds:12.0f} s  {name}\n" for name, seconds in times_of(result).items() if name != job.name)
    print(f"{result.seconds:6.0f} s  {'FAILED' if is_failure else 'passed'}  {job.name}\n{within}", end="", flush=True)
    return result


def run_all(jobs: list[Job]) -> list[Result]:
    workers = {pool: ThreadPoolExecutor(max(1, CORES // pool.value)) for pool in Pool}
    others = [workers[job.pool].submit(run, job) for job in jobs if job.pool is not Pool.CLUSTERS]
    clusters: list[Future[Result]] = []
    for job in jobs:
        if job.pool is Pool.CLUSTERS:
            await_room(others, clusters)
            clusters.append(workers[job.pool].submit(run, job))
    return [started.result() for started in others + clusters]


def await_room(others: Sequence[Future[Result]], clusters: Sequence[Future[Result]]) -> None:
    """Priorities cannot protect a cluster: cores share their halves, and a host may slow a whole busy machine."""
    while not all(started.done() for started in [*others, *clusters]):
        has_room = busy_share(3) < ROOM_FOR_A_CLUSTER
        running = sum(not started.done() for started in clusters)
        if all(started.done() for started in others) and running < CORES // CORES_FOR_A_CLUSTER_ON_A_BUSY_MACHINE:
            return
        if has_room and running < CORES // Pool.CLUSTERS.value and all(each.running() or each.done() for each in others):
            return


def summary(result: Result, chars: int) -> str:
    """What failed and where, for those who are shown only the end of the output."""
    text = result.log.read_text(errors="replace")
    failures = text.rpartition("\nFailures (")[2] if "\nFailures (" in text else text[-chars:]
    lines = [line.strip()[:400] for line in failures.splitlines() if not re.match(r" *(MethodSource|java\.base/|\[ +\d+ |$)", line)]
    return f"\n==== {result.name}, in short\n" + "\n".join(lines)[:chars]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--quick", action="store_true", help="the pre-check: few seeds and clusters, and no weakening is played")
    parser.add_argument("--only", default="", metavar="PATTERN", help="the jobs whose names it is found in")
    arguments = parser.parse_args()
    times = {name: float(seconds) for seconds, name in
             (line.split() for line in TIMES.read_text().splitlines() if not line.startswith("#"))}
    options = ["-Dtessera.quick=true"] if arguments.quick else []
    jobs = [job for pom in sorted(ROOT.glob("*/pom.xml")) for job in jobs_of(pom.parent, times, options, not arguments.only)]
    jobs.append(Job("known-issues", Pool.CLUSTERS, ROOT, ["known-issues/run", "--jobs=2"]))
    jobs.append(Job("models", Pool.COMPUTING, ROOT, ["nice", "experiments/followers/check"]))
    if shutil.which("helm", path=TOOLS_PATH):
        jobs += [Job(f"helm-{partitions}", Pool.CLUSTERS, ROOT,
                     [*ISOLATED, "unshare", "--mount", "env", f"PATH={TOOLS_PATH}", "PYTHONPATH=clients/python/src",
                      "python3", "-B", "acceptance/src/test/helm/rehearse.py", str(partitions)]) for partitions in (1, 2)]
    if len({job.name for job in jobs}) < len(jobs):
        sys.exit("two test classes of one module have the same name")
    if arguments.quick:
        jobs = [job for job in jobs if not NOT_QUICK.search(job.name)
                and (job.pool is not Pool.CLUSTERS or QUICK_OF_CLUSTERS.search(job.name))]
    jobs = sorted((job for job in jobs if re.search(arguments.only, job.name)),
                  key=lambda job: -times.get(job.name, UNKNOWN_S))

    LOGS.mkdir(parents=True, exist_ok=True)
    start = time.monotonic()
    results = run_all(jobs)
    took = sorted(((seconds, name) for result in results for name, seconds in times_of(result).items()), reverse=True)
    (LOGS / "times.txt").write_text("".join(f"{seconds:.0f} {name}\n" for seconds, name in took))
    for result in results:
        if result.is_failure or result.name == "known-issues":
            print(f"\n==== {result.name}, the end of {result.log}\n{result.log.read_text(errors='replace')[-SHOWN_CHARS:]}")
    failures = [result.name for result in results if result.is_failure]
    for result in results:
        if result.is_failure:
            print(summary(result, SUMMARY_CHARS // len(failures)))
    print(f"\n{len(jobs)} jobs took {time.monotonic() - start:.0f} s. Failed: {', '.join(failures) or 'none'}")
    print(f"{sum(result.passed for result in results)} passed, {sum(result.failed for result in results)} failed, "
          f"{sum(result.skipped for result in results)} skipped")
    return 1 if failures or not jobs else 0


if __name__ == "__main__":
    sys.exit(main())
