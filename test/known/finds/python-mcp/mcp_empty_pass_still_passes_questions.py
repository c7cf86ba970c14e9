"""MCP proxy: `"pass": []` is read as if the key were missing, so the upstream can still ask the model and the user.

mcp.md: `pass` is "Any of `elicitation`, `sampling` and `logging`, or `[]` for none". The file has `[]` and a
provider with only a check. The host can answer questions. A read-only tool logs, and asks whatever it has been
offered.

Right: the host gets no question and no log message. The control has `["logging"]`, and gets the log message
alone."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
import hotel
import rig


def scenario():
    allowed = ["logging"] if rig.CONTROL else []
    with rig.Cluster() as cluster:
        config = hotel.config(cluster.folder / "books.db", **{"pass": allowed})
        del config["providers"]["hotel"]["cancel"]
        host = rig.Host(cluster, config, env={"TRIP_ID": "9"}, greet=False)
        rig.need(host.greet(30, sampling={}, elicitation={}), f"the proxy did not start: {host.log.read_text()}")
        host.wait(host.send("logging/setLevel", {"level": "debug"}), 5)
        answer = host.call("advise")
        rig.need(rig.succeeded(answer), rig.text(answer))
    features = {
        "sampling/createMessage": "sampling",
        "elicitation/create": "elicitation",
        "notifications/message": "logging",
    }
    passed = sorted({features[m["method"]] for m in host.others if m.get("method") in features})
    print(f"the upstream was offered {rig.text(answer)}, and the host got {passed}")
    if set(passed) - set(allowed):
        return f'with "pass": {allowed} the proxy passed on {passed}'


rig.main(scenario)
