"""Through the proxy, appointments are exclusive for each fitter, from their start until their end. Three callers ask for one
fitter at 10:00 to 11:00, 10:30 to 11:30 and 14:00 to 15:00 on one day. Right: the first and the third are booked."""

from kit import Host, McpServer, Shop, control, hotel_config, play, verdict

DIARY = Shop("diary")
TOOLS = {
    "book": lambda fitter, start, end, reference: {
        "status": "confirmed",
        "start": DIARY.act(reference, f"{fitter} {start}"),
    },
    "find": lambda reference: {"hits": [{"start": start} for start in [DIARY.find(reference)] if start]},
}


def book(url, call, last, fitter, start, end, time_of_day=False):
    config = hotel_config(url, DIARY, call)
    config["tools"]["book"] |= {
        "kind": "appointment",
        "subject": "{args.fitter}",
        "from": "{args.start}",
        last: "{args.end}",
    }
    config["tools"]["book"] |= {
        "exclusive": True,
        "time_of_day": time_of_day,
        "done": [{"path": "status", "equals": "confirmed"}],
    }
    return Host(config).call("book", fitter=f"{fitter}-{DIARY.name}", start=start, end=end)


def main():
    url = McpServer(TOOLS).url
    days = book(url, "whole-days", "until", "ann", "2030-05-03", "2030-05-05")
    control(days.ok, f"a booking of whole days gave {days}")

    hours, found = [("10:00", "11:00"), ("10:30", "11:30"), ("14:00", "15:00")], {}
    for last in ["until"]:
        found[last] = [
            book(url, f"{last}-{a}", last, last, f"2030-05-03T{a}:00Z", f"2030-05-03T{b}:00Z", True) for a, b in hours
        ]
    booked = {last: [answer.ok for answer in answers] for last, answers in found.items()}
    verdict(
        [True, False, True] in booked.values(),
        f"booked {booked}; told {[answers[2].text[:200] for answers in found.values()]}",
    )


play(main)
