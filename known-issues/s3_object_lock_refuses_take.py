"""A bucket with Object Lock takes only puts that have a checksum, and one of `take`'s has none. The control has no such rule."""
from rig import CONTROL, main, puts
from rig.s3 import HOOKS, run, start_store, take


def test(c):
    start_store()
    c.up(1)
    c.write("p0", puts("a", 100))
    sums = "content-md5", "x-amz-trailer", "x-amz-sdk-checksum-algorithm", "x-amz-checksum-"
    HOOKS["refuses_put"] = lambda headers: not CONTROL and not any(name.lower().startswith(sums) for name in headers)
    status, said = run(c, "take", *take(c, "p1"))
    return status != 0, "take ended with %d: %s" % (status, said)


main(test)
