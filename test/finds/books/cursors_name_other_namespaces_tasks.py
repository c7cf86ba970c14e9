"""A reader of one namespace pages through its feed, a search, its spending and its calls. The cursors name another namespace's tasks.

No cursor is changed. They are only decoded from base64. In the control the other namespace has no tasks.
"""

import re
import time

from lib import rig

OWN, OTHERS = 3000, 3000
NAME = re.compile(rb"patient-\d+-oncology")


def trial(cluster):
    cluster.start(partitions=2)
    travel, clinic = cluster.key("travel-op", "operator", "travel"), cluster.key("clinic-op", "operator", "clinic")
    reader = cluster.key("finance", "reader", "travel")
    for operator in (travel, clinic):
        operator.call("SetProvider", name="bank")
    travel.call("SetFeed", keep_ms=3_600_000)

    def record(operator, task):
        operator.call(
            "Import",
            task=task,
            provider="bank",
            intent={"kind": "payment"},
            amount=100,
            receipt=rig.b64("ok"),
            note="moved in",
        )

    rig.each(lambda n: record(travel, f"trip-{n}"), range(OWN))
    rig.each(lambda n: record(clinic, f"patient-{n}-oncology"), range(0 if rig.CONTROL else OTHERS))
    time.sleep(11)

    def feed():
        page = {}
        while not page.get("caughtUp"):
            page = reader.call("ReadFeed", cursor=page.get("cursor", ""), wait_ms=200)
            yield page

    reads = {
        "ReadFeed": feed(),
        "SearchClaims": reader.pages("SearchClaims", text="HX-44719"),
        "ListSpending": reader.pages("ListSpending", from_ms=1),
        "ListCalls": reader.pages("ListCalls", provider="bank", partition=1),
        "ListTasks": reader.pages("ListTasks", limit=100),
    }
    leaking = []
    for method, pages in reads.items():
        cursors = [rig.unb64(page.get("nextCursor") or page.get("cursor") or "") for page in pages]
        names = sorted({name for cursor in cursors for name in NAME.findall(cursor)})
        print(
            f"{method}: {len(cursors)} pages, {len(names)} names",
            next((cursor[-70:] for cursor in cursors if NAME.search(cursor)), ""),
        )
        if names:
            leaking.append(method)
    return leaking, f"another namespace's tasks are named in the cursors of {leaking or 'no call'}"


rig.main(trial)
