"""Behind an nginx with a path prefix, a GET by a correctly encoded path returns another listing. --control uses ?id=."""
import urllib.parse

from rig import CONTROL, PORT, call, main, until


def test(c):
    node = c.up(1)[0]
    port, home = PORT + 75, c.dir
    with open(home + "/nginx.conf", "w") as config:
        config.write(f"""daemon off; master_process off; pid {home}/nginx.pid; error_log stderr; events {{}}
            http {{ access_log off; {" ".join(f"{kind}_temp_path {home}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))}
            server {{ listen 127.0.0.1:{port}; location /search/ {{ proxy_pass http://{c.to(node)}/; proxy_http_version 1.1; }} }} }}""")
    c.run("nginx", ["nginx", "-e", "stderr", "-c", config.name])
    until(lambda: call(port, "GET", "/search/health/live")[0] == 200, 120, "the proxy")
    ids = ["/1", "./1", "a/../1"]
    c.write(node, [{"put": {"id": id}} for id in ids + ["1"]])
    form = "/search/v1/listings?fresh=true&id=%s" if CONTROL else "/search/v1/listings/%s?fresh=true"
    wrong = [id for id in ids if call(port, "GET", form % urllib.parse.quote(id, safe=""))[1].get("listing", {"id": id})["id"] != id]
    return bool(wrong), f"gets that returned another listing with 200: {wrong}"


main(test)
