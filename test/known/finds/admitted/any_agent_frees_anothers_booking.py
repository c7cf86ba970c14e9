"""One agent books a room. Another key of the namespace, which serves no provider, reports that the room has ended.

Right: the report is refused, or frees nothing. Wrong: a retry is granted the slot, though the room stands.
--control: the other key is a reader's."""

from lib.rig import CONTROL, Lab, book_all, booked_again, main


def scenario(binary):
    with Lab(binary, certs=True) as cluster:
        cluster.found(partitions=1)
        booker = cluster.api(cluster.new_key("booker", "default"))
        other = cluster.api(cluster.new_key("other", "default", "READER" if CONTROL else "AGENT"))
        book_all(booker, ["trip"])
        other.answer("Report", token=other.effects("trip")[0].claim.token, outcome="REPORT_ENDED")
        if booked_again(booker, "trip"):
            return "another agent's false report freed a committed slot, which was granted again"


main(scenario)
