"""A stay of nights 2 and 3 gains night 1, and then night 4. The hotel reports that the first addition has failed, and
a person chooses to do without it. A step that requires night 1 must not finish, and another hotel must be free to
take it.

In the control night 4 is not added."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from plain import CONTROL, gist, intent
from story import main


def scenario(t):
    def nights(*span):
        return intent("lodging", "ann", span)

    room = t.step("hotel", nights(2, 4), 200)
    early = t.step("early", nights(1, 4), 100, "ADD", key="early", of=room)
    if not CONTROL:
        t.step("late", nights(1, 5), 100, "ADD", key="late", of=room)
    t.due(t.report(early, "ENDED"), "ok")
    for listed in t.of_task("GetTask")["open"]:
        t.due(t.say(listed["token"], "KEPT"), "ok")
    t.begin("elsewhere")
    claim, finish = gist(t.claim(nights(1, 2), 90, dry={})), gist(t.act("Finish", requires=[nights(1, 2)]))
    return (
        finish == "ok" or claim != "granted",
        f"night 1 has no room; its claim is {claim}, and a Finish that requires it {finish}; listed: {t.listed()}",
    )


main(scenario)
