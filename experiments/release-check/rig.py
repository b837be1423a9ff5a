"""Runs a cluster of released programs as separate processes, on ports from a base."""

import http.client
import json
import os
import pathlib
import subprocess
import time

ENV = {"TESSERA_JAVA_OPTS": "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"} | os.environ
START = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - START:6.1f}", *words, flush=True)


def call(port, method, path, body=None, headers=None):
    """The status, which is 0 without an answer, and the lines of JSON."""
    if body is not None and not isinstance(body, str):
        body = json.dumps(body)
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    try:
        connection.request(method, path, body and body.encode(), headers or {})
        reply = connection.getresponse()
        return reply.status, [json.loads(line) for line in reply.read().splitlines()]
    except (OSError, http.client.HTTPException) as e:
        return 0, [{"code": type(e).__name__}]
    finally:
        connection.close()


def write(ports, lines):
    """Repeats a batch under one key until it is acknowledged. Gives the answer."""
    body, key = "\n".join(map(json.dumps, lines)), {"Idempotency-Key": os.urandom(12).hex()}
    for attempt in range(600):
        status, answer = call(ports[attempt % len(ports)], "POST", "/v1/writes", body, key)
        if status == 200:
            return answer[0]
        assert status == 0 or answer[0].get("retryable"), answer
        time.sleep(0.1)
    raise TimeoutError(answer)


def until(what, test, seconds=240):
    end = time.monotonic() + seconds
    while not (result := test()):
        assert time.monotonic() < end, f"timed out: {what}"
        time.sleep(0.3)
    return result


def run(release, *arguments):
    done = subprocess.run([f"{release}/bin/tessera", *map(str, arguments)], env=ENV, capture_output=True, text=True)
    assert done.returncode == 0, (arguments, done.stdout, done.stderr)
    return done.stdout + done.stderr


class Cluster:
    def __init__(self, directory, base):
        self.directory, self.base, self.processes = pathlib.Path(directory), base, {}
        self.directory.mkdir(parents=True)
        self.ensemble = ",".join(f"127.0.0.1:{base + 40 + 3 * i}" for i in range(3))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()

    def spawn(self, release, name, *arguments):
        with open(self.directory / f"{name}.log", "a") as log:
            command = [f"{release}/bin/tessera", *map(str, arguments), "--data", self.directory / name]
            self.processes[name] = subprocess.Popen(command, env=ENV, stdout=log, stderr=log)

    def coordinator(self, release, i, *more):
        self.spawn(release, f"c{i}", "coordinator", "--id", i, "--ensemble", self.ensemble, *more)

    def node(self, release, n, *more):
        addresses = ["--http", self.to(n), "--peer", self.to(20 + n), "--coordinators", self.ensemble]
        self.spawn(release, f"n{n}", "node", "--name", f"n{n}", *addresses, *more)

    def to(self, n):
        return f"127.0.0.1:{self.base + n}"

    def get(self, n, path):
        return call(self.base + n, "GET", path)[1][0]

    def stop(self, *names):
        for name in names:
            self.processes[name].terminate()
        for name in names:
            self.processes.pop(name).wait(90)

    def kill(self):
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()
