"""A restored ledger is held while its lost charges are imported, with their card and currency. Fifteen rows of one trip
must not take many seconds, since all work waits for the hold.

In the control the rows have no currency."""

import time

import kit

ROWS = 15


def scenario(api):
    kit.card(api, 1_000_000)
    file, currency = api.cluster.folder / "lost.csv", "" if kit.CONTROL else "usd"
    rows = [f"trip,pay-{n},payment,guest-{n},{n},100,{currency},card" for n in range(ROWS)]
    file.write_text("\n".join(["task,step,kind,subject,receipt,amount,currency,accounts", *rows]))
    with kit.restored(api) as api:
        began = time.monotonic()
        kit.run(api.cluster, "import", "--file", file, "--provider", "inn", "--as-typed")
        seconds = time.monotonic() - began
    return seconds > ROWS, f"{ROWS} rows took {seconds:.1f} s"


kit.main(scenario)
