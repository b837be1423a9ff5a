"""A feed counts its versions, and its floor is set with one digit too many. New listings are refused, and nothing lowers it.

--control sets the floor that was meant.
"""
import rig

MEANT = 4000


def test(cluster):
    node = cluster.add_nodes(3)[0]
    cluster.start()
    node.save([{"delete": {"id": "a"}, "version": 3000}, {"put": {"id": "b"}, "version": 5000}])
    for floor in [MEANT] if rig.CONTROL else [10 * MEANT, MEANT]:
        status, answer = node.ask("PATCH", "/v1/config/limits", {"version_floor": floor})
        if status not in (200, 400):
            raise rig.CannotRun(f"setting the floor got {status} {answer}")
    status, answer = node.write([{"put": {"id": "c"}, "version": 5001}])
    if status not in (200, 412):
        raise rig.CannotRun(f"the put got {status} {answer}")
    return status == 412, f"the feed's next listing gets {status} {answer.get('detail', '')}"


rig.run(test)
