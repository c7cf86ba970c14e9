"""A node with TLS stands behind Caddy, Traefik, HAProxy and nginx, each with the least configuration for an HTTPS upstream. The proxies have a
certificate of another authority, so the client cannot go round them. api.md: behind a proxy that passes no upgrades, the Python and TypeScript SDKs
"change to unary calls by themselves". Each proxy that is on PATH is tried, and `caddy` must be. All listen on loopback, and call nobody else.
Right: wherever a plain call passes, a step books its room."""

import json
import os
import shutil
import ssl
import subprocess
import time
import urllib.request

import intentledger as il

from kit import BIN, DIR, Shop, control, outcome, play, refused, show, together, until, verdict
from run import free_ports

CA, SITE_CA, SITE = DIR / "certs/ca.crt", DIR / "site/ca.crt", DIR / "site/nodes/127.0.0.1/node"


def caddy(port, node, versions=""):
    return (
        ["caddy", "run", "--adapter", "caddyfile", "--config"],
        f"""{{
        admin off
        auto_https off
        ocsp_stapling off
    }}
    https://:{port} {{
        bind 127.0.0.1
        tls {SITE}.crt {SITE}.key
        reverse_proxy https://{node} {{
            transport http {{
                tls_trust_pool file {CA}
                {versions}
            }}
        }}
    }}""",
    )


def caddy_held_to_http1(port, node):
    return caddy(port, node, "versions 1.1")


def traefik(port, node):
    service = {"loadBalancer": {"servers": [{"url": f"https://{node}"}], "serversTransport": "ledger"}}
    router = {"rule": "PathPrefix(`/`)", "service": "ledger", "tls": {}}
    http = {
        "routers": {"ledger": router},
        "services": {"ledger": service},
        "serversTransports": {"ledger": {"rootCAs": [str(CA)]}},
    }
    tls = {"stores": {"default": {"defaultCertificate": {"certFile": f"{SITE}.crt", "keyFile": f"{SITE}.key"}}}}
    (DIR / "routes.yml").write_text(json.dumps({"http": http, "tls": tls}))
    quiet = {"global": {"checkNewVersion": False, "sendAnonymousUsage": False}}
    places = {
        "entryPoints": {"site": {"address": f"127.0.0.1:{port}"}},
        "providers": {"file": {"filename": str(DIR / "routes.yml")}},
    }
    return ["traefik", "--configFile"], json.dumps(quiet | places)


def haproxy(port, node, options=""):
    (DIR / "site.pem").write_text(SITE.with_suffix(".crt").read_text() + SITE.with_suffix(".key").read_text())
    return (
        ["haproxy", "-f"],
        f"""listen ledger
        mode http
        bind 127.0.0.1:{port} ssl crt {DIR}/site.pem
        server node {node} ssl ca-file {CA} {options}
    """.strip(),
    )


def haproxy_offering_http2(port, node):
    return haproxy(port, node, "alpn h2,http/1.1")


def nginx(port, node):
    folders = " ".join(
        f"{kind}_temp_path {DIR}/nginx;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    user = "" if os.getuid() else "user root;"  # Some builds name a group that does not exist.
    return (
        ["nginx", "-e", "stderr", "-c"],
        f"""{user} daemon off; master_process off; pid {DIR}/nginx.pid; events {{}}
    http {{ access_log off; {folders} server {{
        listen 127.0.0.1:{port} ssl; ssl_certificate {SITE}.crt; ssl_certificate_key {SITE}.key;
        location / {{ proxy_pass https://{node}; }}
    }} }}""",
    )


def main():
    for folder in "certs", "site":
        subprocess.run([BIN, "certs", "--dir", DIR / folder, "127.0.0.1"], check=True)
    node, key = f"127.0.0.1:{free_ports(2)}", (DIR / "certs/first.key").read_text().strip()
    subprocess.Popen([BIN, "node", "--data", DIR / "node", "--listen", node, "--certs", DIR / "certs/nodes/127.0.0.1"])
    subprocess.run(
        [BIN, "init", "--addr", node, "--replicas", "1", "--ca", CA, "--key-file", DIR / "certs/first.key"], check=True
    )
    control(shutil.which("caddy"), "caddy is not on PATH")
    home, ports = dict.fromkeys(["HOME", "XDG_DATA_HOME", "XDG_CONFIG_HOME"], str(DIR)), {}
    for proxy in caddy, caddy_held_to_http1, traefik, haproxy, haproxy_offering_http2, nginx:
        argv, text = proxy(port := free_ports(), node)
        if shutil.which(argv[0]):
            (DIR / f"{proxy.__name__}.yml").write_text(text + "\n")
            subprocess.Popen([*argv, DIR / f"{proxy.__name__}.yml"], env=os.environ | home)
            ports[proxy.__name__] = port
    (DIR / "ports.json").write_text(json.dumps(ports))
    secure = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=SITE_CA))
    web = urllib.request.build_opener(secure, urllib.request.ProxyHandler({}))

    def through(proxy):
        site, shop = f"https://127.0.0.1:{ports[proxy]}", Shop(proxy)
        headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        plain = lambda: web.open(
            urllib.request.Request(f"{site}/intentledger.v1.Stream/GetRoutes", b"{}", headers), timeout=5
        )
        control(until(lambda: not refused(outcome(plain)), 40), f"{proxy} passes no plain call: {show(outcome(plain))}")
        ledger = il.Ledger(site, key=key, ca=str(SITE_CA))
        ledger.set_provider(shop.provider())
        book = il.protect(provider=shop.name, intent=il.Intent("lodging"), name="book")(
            lambda grant: time.sleep(7) or shop.act(grant.token, "room")
        )
        return ledger.run(proxy, "book", lambda _: book())

    told = dict(zip(ports, together(through, ports), strict=False))
    verdict(all(got == "room" for got in told.values()), "; ".join(f"{proxy}: {got!r}" for proxy, got in told.items()))


play(main)
