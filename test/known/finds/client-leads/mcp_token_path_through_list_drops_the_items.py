"""MCP proxy: the file puts the token at `items.0.ref`, in the manner of mcp.md's `{args.guests.0.id}` and
`bookings.0`. `--check` accepts it. The agent orders two items, from a shop whose schema says that `items` is an
array, and from one whose schema leaves its type open.

Right: the shop gets both items, with the token in the first; or the file is refused at the start. The control puts
the token at `ref`."""

import json
import subprocess
import sys
from pathlib import Path

from lib.pysdk import rig

ITEMS = [{"sku": "tent"}, {"sku": "stove"}]


def scenario():
    wrong = []
    with rig.Cluster() as cluster:
        for shop, schema in {"typed": "", "open": '{"description": "The items, as a list"}'}.items():
            books, file = cluster.folder / f"{shop}.books", cluster.folder / f"{shop}.json"
            books.touch()
            config = {
                "upstream": {
                    "command": [sys.executable, str(Path(__file__).resolve().parent / "lib/shop.py"), str(books)]
                },
                "task": f"order-{shop}",
                "tools": {
                    "order": {"provider": "shop", "kind": "order", "token": "ref" if rig.CONTROL else "items.0.ref"}
                },
                "providers": {
                    "shop": {
                        "check": {
                            "tool": "find",
                            "arguments": {"ref": "{token}"},
                            "exists": [{"path": "id"}],
                            "barred": [{"path": "status", "equals": "barred"}],
                        }
                    }
                },
            }
            file.write_text(json.dumps(config))
            env = {"ITEMS_SCHEMA": schema}
            check = subprocess.run(
                [cluster.binary, "mcp", "--config", file, "--check"],
                env=env,
                capture_output=True,
                text=True,
                timeout=30,
            )
            if check.returncode:
                rig.need(not rig.CONTROL and "token" in check.stderr + check.stdout, f"--check: {check.stderr}")
                continue
            answer = rig.Host(cluster, config, env=env).call("order", items=ITEMS)
            got = [json.loads(line)["items"] for line in books.read_text().splitlines()]
            print(f"{shop}: the agent was told {rig.text(answer)!r}, and the shop got {got}")
            if not rig.succeeded(answer):
                wrong.append(f"{shop}: a valid order is refused")
            elif not (
                len(got) == 1 and isinstance(got[0], list) and [item.get("sku") for item in got[0]] == ["tent", "stove"]
            ):
                wrong.append(f"{shop}: the order succeeded, and the shop got {got}")
    return "; ".join(wrong)


rig.main(scenario)
