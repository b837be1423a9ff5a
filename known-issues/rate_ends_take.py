"""`take` with an export key that has a `--rate` ends at its first 429, every time. The control's key has no rate."""
import json
import os

from rig import CONTROL, main, must, say, tessera

RATE = 2


def test(c):
    c.make_secrets()
    secrets, ca, key = c.secrets, c.path("ca.pem"), c.path("key")
    for path, text in {ca: must("secrets", "ca", secrets), key: c.add_key("backup", *([] if CONTROL else ["--rate", RATE]), role="export")}.items():
        with open(os.open(path, os.O_CREAT | os.O_WRONLY, 0o600), "w") as f:
            f.write(text + "\n")
    c.up(1, size=3)
    with open(c.path("listings.ndjson"), "w") as f:
        f.writelines(json.dumps({"id": "a%d" % i, "blob": os.urandom(1000).hex()}) + "\n" for i in range(40000))
    must("import", c.path("listings.ndjson"), "--to", c.to("p0"), "--secrets", secrets)
    for name in ("p0", "p1", "p2") * 2:
        code, out = tessera("backup", "take", "--to", c.to(name), "--dir", c.path("backups"), "--key-file", key, "--ca", ca)
        say(code, out)
        if code == 0:
            return False, "the backup is taken"
    return True, "six takes in a row fail"


main(test)
