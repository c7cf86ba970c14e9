"""The console's timeline shows an old state of a claim as the present one, and the present one as past.

It needs Chromium ($CHROMIUM, or on the PATH). Two tasks on a keyless cluster: trip-1  A room and its payment are
committed, the step is given up, and the hotel reports that the room has ended,
          so the payment is unfounded. A retry adopts the payment.
trip-2  The same two effects, a second room, and a Resolve that keeps the payment on that room. docs/console.md: "A
claim's state is in colour only if it still holds; an earlier one is grey, after 'was'."

Right: each state that the timeline gives after "is" is the one that GetStanding gives for that token. Wrong:
trip-1's payment "is COMMITTED" in green and "was COMMITTED, unfounded". trip-2's "is CLAIMED" and "was COMMITTED".
With --control the last step of each task is left out."""

import html
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent / "lib"))
from rig import CONTROL, Cluster, main, need, os, re, shutil, subprocess


def paid_room(c, task):
    attempt = c.begin(task)
    room = c.claim(attempt)
    c.call("Commit", attempt=attempt, token=room)
    payment = c.claim(attempt, kind="payment", needs=[{"token": room}])
    c.call("Commit", attempt=attempt, token=payment)
    return attempt, room, payment


def shown_as_present(c, task, token):
    browser = shutil.which(os.environ.get("CHROMIUM", "chromium"))
    need(browser, "no Chromium")
    page = subprocess.run(
        [
            browser,
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            *(["--no-sandbox"] if os.geteuid() == 0 else []),
            f"--user-data-dir={c.folder / 'browser'}",
            "--virtual-time-budget=4000",
            "--dump-dom",
            f"http://{c.nodes[0].addr}/#/task?name={task}",
        ],
        capture_output=True,
        text=True,
        timeout=60,
    ).stdout
    lines = [html.unescape(re.sub("<[^>]*>", "", line)) for line in page.split("</div>")]
    states = [found for line in lines if (found := re.search(rf"{token} (is|was) ([A-Z_]+.*)", line))]
    need(states, f"the page of {task} has no timeline")
    print(task, "payment:", [f"{m[1]} {m[2]}" for m in states])
    return {m[2].strip() for m in states if m[1] == "is"}


def scenario(binary):
    with Cluster(binary, secure=False) as c:
        c.found()
        c.must("provider", "set", "hotels")
        attempt, room, first = paid_room(c, "trip-1")
        c.call("Release", attempt=attempt)
        c.call("Report", token=room, outcome="REPORT_ENDED")
        retry = c.begin("trip-1")
        if not CONTROL:
            c.call("Resolve", attempt=retry, token=first, resolution="RESOLUTION_ADOPT")

        attempt, _, second = paid_room(c, "trip-2")
        other = c.claim(attempt, kind="suite")
        c.call("Commit", attempt=attempt, token=other)
        if not CONTROL:
            c.call(
                "Resolve",
                attempt=attempt,
                token=second,
                resolution="RESOLUTION_ADOPT",
                rebase={"needs": [{"token": other}]},
            )

        wrong = []
        for task, token in ("trip-1", first), ("trip-2", second):
            claim = next(
                e["claim"] for e in c.call("GetStanding", task=task)["effects"] if e["claim"]["token"] == token
            )
            now = claim["state"].removeprefix("CLAIM_STATE_") + (" unfounded" if claim.get("unfounded") else "")
            if others := shown_as_present(c, task, token) - {now}:
                wrong.append(f"{task}'s payment is {now}, and the timeline says that it is {', '.join(others)}")
        return "; ".join(wrong)


main(scenario)
