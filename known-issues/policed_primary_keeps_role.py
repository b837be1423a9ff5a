"""The link of the primary of five nodes drops what is over 100 KB a second, in packets of up to 64 KB. Its writes need more than that.

The manual has such a leader replaced within about 15 s. This uses the recorder in experiments/record-check, and needs nft, mkfs.ext4 and cc.
  --control  packets have 1,500 bytes
"""
import json
import pathlib
import subprocess
import sys

LOAD = pathlib.Path(__file__).resolve().parent.parent / "experiments" / "record-check" / "load.py"
SECONDS = 15

if __name__ == "__main__":
    options = "--partitions 1 --rows 5 --steady --faults primary:link,primary:link --once".split() + ["--small-packets"] * ("--control" in sys.argv)
    if subprocess.call([sys.executable, LOAD, "record", *options]):
        sys.exit(2)
    record = [json.loads(line) for line in pathlib.Path("record").read_text().splitlines()]
    starts = [each["t"] + SECONDS for each in record if each.get("what") == "slow link"]
    late = [each for each in record if each.get("steady") == "ack" and any(0 <= each["t0"] - start < 5 for start in starts)]
    failed = sum(each["status"] != 200 for each in late)
    print(f"{failed} of the {len(late)} writes failed that were sent {SECONDS} to {SECONDS + 5} s after a link became slow")
    sys.exit(2 if not late else 1 if failed else 0)
