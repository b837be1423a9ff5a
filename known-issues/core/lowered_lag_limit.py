#!/usr/bin/env python3
"""After --max-lag is lowered, a replica that is cut off goes on serving under the old limit.

It exits with 1 if a plain read returns a listing whose delete was acknowledged longer ago than the limit in force. --control lowers it before the cut.
"""
import subprocess, sys, time
import rig
rig.enter_namespace()
C = rig.Cluster(4, 1, init=["--max-lag", "30s"])
primary, _, (replica,) = C.roles()
def lower():
    done = subprocess.run([rig.TESSERA, "set", "--to", f"127.0.0.1:{primary.http}", "--max-lag", "1s"], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    print("set --max-lag 1s was acknowledged")
assert rig.ask(primary.http, "PUT", "/v1/listings/a", {"title": "recalled"})[0] == 200
if "--control" in sys.argv:
    lower()
time.sleep(1)
C.cut([replica])
if "--control" not in sys.argv:
    lower()
assert rig.ask(primary.http, "DELETE", "/v1/listings/a")[0] == 200
deleted, oldest = rig.now(), 0
while rig.now() < deleted + 35:
    age = rig.now() - deleted
    status, answer = rig.ask(replica.http, "GET", "/v1/listings/a")
    if status != 200:
        break
    oldest = age
    time.sleep(0.1)
print(f"the deleted listing was served until {oldest:.1f} s after its delete; then {status} {answer.get('code')}")
sys.exit(1 if oldest > 1 else 0)
