"""A step books a flight under the subject BA117, and fails. Its retry makes the same call, and writes the subject ba117.

Right: the retry is handed the flight, whatever its if_differs. In the control the subjects are Outbound and outbound."""

from kit import CONTROL, FAIL, in_each, main, shop


def scenario(rig, how):
    worker, subject = rig.worker("python"), "Outbound" if CONTROL else "BA117"

    def flight(subject):
        return shop.book("seat", 200, shop.FLIGHT | {"subject": subject}, if_differs=how)

    worker.run(how, "book", flight(subject), FAIL)
    finished = any(worker.run(how, "book", flight(subject.lower()))["ok"] for _ in range(3))
    if (booked := len(rig.shop.made(how, "book"))) != 1 or not finished:
        return f"finished: {finished}, flights booked: {booked}, listed: {len(rig.listed(how))}"


main(in_each(["refuse", "replace", "swap"], scenario))
