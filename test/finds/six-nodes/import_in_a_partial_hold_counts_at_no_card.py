#!/usr/bin/env python3
"""YO9: one of six nodes is started with --restored, so half of the partitions are held. A charge of 900 that was made outside the ledger is
imported into one of those. Its card has a limit of 1,000, and lies in a partition that serves. Ten seconds later another trip asks for 900.

Right: it is not granted. In the control nothing is held."""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent / "lib"))
from nodes import Six, said
from pair import CONTROL, main, new_id, wait_for


def story(lab):
    cluster = Six(lab, "n").init()
    pair, held = cluster.pair_to_lose()
    well = set(cluster.homes()) - {0} - held
    (card,), (trip,), (rival,) = (
        cluster.names("card/", well, 1),
        cluster.names("trip-", held, 1),
        cluster.names("rival-", well, 1),
    )
    cluster.cli("account", "set", card, "--limit", 1000, "--currency", "usd")
    if not CONTROL:
        cluster.kill(pair[0])
        cluster.start(pair[0], flags=["--restored"])
        wait_for(lambda: cluster.held() == held, "the hold")
    (file := lab.dir / "outside.csv").write_text(
        f"task,step,kind,receipt,amount,purpose,currency,accounts\n{trip},pay,payment,ch_1,900,charge,usd,{card}\n"
    )
    print(said(cluster.cli("import", "--provider", "hotel", "--file", file)))
    time.sleep(10)
    claim = {
        "claimId": new_id(),
        "provider": "hotel",
        "intent": {"kind": "payment"},
        "amount": 900,
        "accounts": [card],
        "terms": {"purpose": "PURPOSE_CHARGE", "currency": "usd"},
    }
    if cluster.ask("Ledger/Claim", {"attempt": cluster.begin(rival, "pay")} | claim, 3).get("granted"):
        cluster.release()
        time.sleep(4)
        return f"a grant has passed the limit of 1000: {cluster.call('Review/GetAccount', {'name': card})['account'].get('used')} is used after the release"


main(story)
