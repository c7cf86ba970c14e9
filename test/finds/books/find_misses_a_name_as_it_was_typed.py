"""Books rooms for some travellers, and asks `find` for each name exactly as it was sent, without the index and with it.

The control spells the names with a plain apostrophe and no joiners.
"""

import time

from lib import rig

NAMES = [
    "Ka\u02bbiulani Kealoha",  # Hawaiian, with its okina.
    "G\u02bbulom Yo\u02bbldoshev",  # Uzbek.
    "Zoe O\u02bcNeil",  # The apostrophe that is a letter.
    "\u0639\u0644\u06cc\u200c\u0631\u0636\u0627 \u06a9\u0631\u06cc\u0645\u06cc",  # Persian, with its half space.
    "Anna Schwarzen\u00adberg",  # A soft hyphen, as pasted from a web page.
]


def trial(cluster):
    plain = str.maketrans({"\u02bb": "'", "\u02bc": "'", "\u200c": "", "\u00ad": ""})
    names = [name.translate(plain) for name in NAMES] if rig.CONTROL else NAMES
    operator = cluster.start().key("support", "operator", "travel")
    operator.call("SetProvider", name="hotels")
    tokens = [operator.make(f"trip-{n}", "hotel", "hotels", "lodging", name, 100) for n, name in enumerate(names)]
    missed = 0
    for index in ("off", "on"):
        cluster.command("index", index, key=operator.secret)
        time.sleep(11)
        for name, token in zip(names, tokens, strict=False):
            done = cluster.run("find", name, key=operator.secret)
            missed += token not in done.stdout
            print(f"index {index}: {name!a}:", "found" if token in done.stdout else "not found")
    return missed, f"{missed} of {2 * len(names)} searches for a subject's own text found nothing"


rig.main(trial)
