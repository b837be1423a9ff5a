"""`backup take` through deploy/nginx.conf. --control: to a node itself."""
import rig, shipped
def test():
    c = rig.Cluster(); c.put(*[{"id": "a%d" % i, "title": "tv"} for i in range(100)])
    front = c.address if rig.CONTROL else shipped.nginx(c, rig.PORT + 40)
    runs = [rig.tessera("backup", "take", "--dir", rig.path("b%d" % i), "--to", front) for i in range(3)]
    failed = [run.stderr.strip() for run in runs if run.returncode]
    return bool(failed), "%d of 3 failed %s" % (len(failed), failed[:1])
rig.main(test)
