"""A room stands. A step asks by a dry claim whether a charge that needs lodging would be granted once that room is
cancelled (`dry.cancelled`). It then cancels the room, and makes the real claim. Nothing else touches the task.

Right: both get the same answer, which is UNMET. With --control the dry claim is sent after the cancellation, with no
`dry.cancelled`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
from story import CONTROL, cancel, main, room, why


def story(cluster, api, task):
    stay = api.book(api.begin(task, "hotel").attempt, room("ann"), finish=True)
    change = api.begin(task, "change").attempt

    def charge(**how):
        return (
            why(api.claim(change, room("ann", kind="payment"), needs=[dict(intent=dict(kind="lodging"))], **how))
            or "granted"
        )

    dry = None if CONTROL else charge(dry=dict(cancelled=[stay]))
    cancel(api, change, stay)
    dry, real = dry or charge(dry={}), charge()
    return dry == real, f"the dry claim is {dry}, and the real one {real}"


main(story)
