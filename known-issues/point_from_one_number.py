"""One number with a decimal comma must not be read as a latitude and a longitude. The control has real pairs."""
from rig import CONTROL, tessera
from rig.catalogue import WITH_PLACES, run


def check(shop):
    cells = ["52.52,13.40", "48.14,11.58"] if CONTROL else ["52,52", "48,14"]
    path = shop.file("shops.csv", "id;title;Breite;Laenge;price\na1;Rad;%s;13,40;19,99\na2;Helm;%s;11,58;5,50\n" % tuple(cells))
    shop.reset()
    status, said = tessera("import", path, "--to", shop.address, "--map", "Breite=place", "--decimal", "comma")
    print(said)
    hits = shop.search()["hits"]
    if CONTROL and len(hits) != 2:
        raise RuntimeError(said)
    return [f"with --decimal comma, {hit['id']} was stored at {hit['place']}, and import exited with {status}"
            for hit in hits if hit.get("place") in ([52, 52], [48, 14])]


run(check, WITH_PLACES)
