"""The release's deploy/nginx.conf before a cluster with no secrets. Only TLS and the names are changed."""
import os, re, shutil, rig
def nginx(cluster, port, edit=lambda text: text):
    top = os.path.dirname(os.path.dirname(os.path.realpath(rig.TESSERA)))
    text = open(os.environ.get("NGINX_CONF") or top + "/deploy/nginx.conf").read()
    text = re.sub(r"(?m)^\s*(proxy_)?ssl_.*$", "", text).replace("listen 7443 ssl", "listen 127.0.0.1:%d" % port)
    text = text.replace("https://tessera", "http://localhost").replace("upstream tessera", "upstream localhost")
    for i, node in enumerate(cluster.nodes):
        text = text.replace("h%d:7400" % (i + 1), node["http"])
    temp = "".join("%s_temp_path %s/%s;" % (k, rig.DIR, k) for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    config = rig.save("nginx.conf", "daemon off; master_process off; pid %s/nginx.pid; events {} http { access_log off; %s\n%s }" % (rig.DIR, temp, edit(text)))
    rig.spawn([shutil.which("nginx") or "/usr/sbin/nginx", "-p", rig.DIR, "-e", rig.path("nginx.log"), "-c", config])
    rig.listening(port)
    return "127.0.0.1:%d" % port
