"""A real Prometheus, set up as docs/monitoring.md says, with deploy/alerts.yml unchanged. It scrapes and evaluates
every second.

An alert counts as raised as soon as it is pending, so a script need not wait for its `for`."""

import json
import time
import urllib.parse
import urllib.request
from pathlib import Path

from .rig import Refused, folder, ports, spawn, tool, until


class Prometheus:
    def __init__(self, cluster, key):
        home, self.addr = folder(), f"127.0.0.1:{ports(1)}"
        (home / "prometheus.key").write_text(key)
        (home / "prometheus.yml").write_text(
            json.dumps(
                {
                    "global": {"scrape_interval": "1s", "scrape_timeout": "1s", "evaluation_interval": "1s"},
                    "scrape_configs": [
                        {
                            "job_name": "intentledger",
                            "scheme": "https",
                            "tls_config": {"ca_file": str(cluster.ca)},
                            "authorization": {"credentials_file": str(home / "prometheus.key")},
                            "static_configs": [{"targets": [n.addr for n in cluster.nodes]}],
                        }
                    ],
                    "rule_files": [str(Path("deploy/alerts.yml").resolve())],
                }
            )
        )
        spawn(
            [
                tool("prometheus", "prometheus"),
                f"--config.file={home}/prometheus.yml",
                f"--storage.tsdb.path={home}/data",
                f"--web.listen-address={self.addr}",
            ],
            home / "log",
        )
        until(lambda: self.value("sum(up)") == len(cluster.nodes), "Prometheus to scrape every node")
        time.sleep(3)

    def get(self, path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{self.addr}/api/v1/{path}", timeout=5
            ) as answer:
                return json.load(answer)["data"]
        except OSError as error:
            raise Refused("no_answer", repr(error)) from None

    def query(self, expression):
        return [
            (r["metric"], float(r["value"][1]))
            for r in self.get("query?" + urllib.parse.urlencode({"query": expression}))["result"]
        ]

    def value(self, expression):
        return next((value for _, value in self.query(expression)), None)

    def alerts(self, state=None):
        """The names of those that are pending or firing. A young node has never finished a scrub, and a shared disk
        may be slow: both are left out."""
        found = {a["labels"]["alertname"] for a in self.get("alerts")["alerts"] if state in (None, a["state"])}
        return found - {"IntentledgerScrubBehind", "IntentledgerSlowDisk"}

    def steady(self, seconds):
        """The alerts that are raised through the last 10 s of this time. One that comes and goes never outlasts its
        `for`."""
        time.sleep(max(seconds - 10, 0))
        raised = self.alerts()
        for _ in range(10):
            time.sleep(1)
            raised &= self.alerts()
        return raised
