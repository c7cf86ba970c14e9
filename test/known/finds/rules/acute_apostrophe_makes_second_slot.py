"""A name with the apostrophe U+00B4 is a second slot, unless a letter from a to z follows it.

One step books a room for a traveller whose name has a plain apostrophe. Another books the same name, with U+00B4 in
its place. naming.md lists that sign among the apostrophes: "Every apostrophe is '".

Right: subjects that differ only in apostrophes are one slot, so the second step is handed the first room. The
control has U+2019 in its place."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "lib"))
import rig

NAMES = ["O'Brien", "'t Hooft", "Dell' Orso", "Niccolo'", "\u041c\u0430\u0440'\u044f\u043d\u0430"]


def scenario(control):
    with rig.cluster() as (_nodes, api):
        twice = []
        for name in NAMES:
            task, respelt = rig.new_id(), name.replace("'", "\u2019" if control else "\u00b4")
            api.book(api.begin(task, "first"), "lodging", name)
            if api.claim(api.begin(task, "second"), "lodging", respelt).get("granted"):
                twice.append(respelt)
        return bool(twice), f"{len(twice)} of {len(NAMES)} travellers were granted a second room: {twice!a}"


rig.main(__doc__, scenario)
