"""The ballast grows by twice the patches since the last checkpoint, and so raises the most that a node's disk holds.

200,000 listings get 40,000 patches of 800 bytes, a small form of the run in journal/bugs/spent-ballast-never-refills.md.
That run was allowed 11% more disk than it took before the ballast grew with the patches. --control patches the price.
"""
import contextlib
import os
import random

from rig import CONTROL, main

LISTINGS, PATCHES, BATCH = 200_000, 40_000, 2_000
ALLOWANCE = 0.11
LEAST_BALLAST = 4 << 20


def weigh(data):
    """Gives its bytes on disk, and those of its ballast that are held for patches."""
    sizes = {}
    for file in os.scandir(data):
        with contextlib.suppress(FileNotFoundError):
            sizes[file.name] = file.stat().st_size
    checkpoint = max((size for name, size in sizes.items() if name.startswith("checkpoint-")), default=0)
    return sum(sizes.values()), max(0, sizes["ballast"] - LEAST_BALLAST - 2 * checkpoint)


def test(c):
    c.up(1, size=3, heap="1g", flags="-XX:ActiveProcessorCount=2", index_memory="2GiB")
    primary = c.leader("primary")
    dice = random.Random(1)
    for first in range(0, LISTINGS, BATCH):
        c.write(primary, [{"put": {"id": n, "title": "kettle", "price": 1}} for n in range(first, first + BATCH)])
    weights = []
    for _ in range(PATCHES // BATCH):
        c.write(primary, [{"patch": {"id": n} | ({"price": 2} if CONTROL else {"images": dice.randbytes(400).hex()})}
                      for n in dice.sample(range(LISTINGS), BATCH)])
        weights.append(weigh(c.path(primary)))
    peak, without = max(total for total, _ in weights), max(total - held for total, held in weights)
    return (peak > (1 + ALLOWANCE) * without,
            f"the disk peaked at {peak >> 20} MiB, and at {without >> 20} MiB without the ballast for patches")


main(test)
