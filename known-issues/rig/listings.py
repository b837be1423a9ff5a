"""Batches, and the partitions of ids."""
import itertools
import json


def lines(ops):
    return "\n".join(json.dumps(op, ensure_ascii=False) for op in ops).encode()


def puts(prefix, count, **fields):
    return [{"put": dict({"id": "%s%d" % (prefix, i), "title": "kettle"}, **fields)} for i in range(count)]


def partition_of(id, partitions):
    """MurmurHash3 of the id, as the cluster divides listings."""
    data, h, mask = id.encode(), 0, 0xFFFFFFFF

    def mix(k):
        k = k * 0xCC9E2D51 & mask
        return (k << 15 | k >> 17) * 0x1B873593 & mask

    whole = len(data) // 4 * 4
    for i in range(0, whole, 4):
        h ^= mix(int.from_bytes(data[i:i + 4], "little"))
        h = ((h << 13 | h >> 19) * 5 + 0xE6546B64) & mask
    h ^= mix(int.from_bytes(data[whole:], "little")) ^ len(data)
    h = (h ^ h >> 16) * 0x85EBCA6B & mask
    h = (h ^ h >> 13) * 0xC2B2AE35 & mask
    return (h ^ h >> 16) % partitions


def ids_in(partition, partitions, prefix):
    return (id for id in ("%s%d" % (prefix, i) for i in itertools.count()) if partition_of(id, partitions) == partition)
