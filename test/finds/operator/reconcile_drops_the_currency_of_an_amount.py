"""O302. A statement writes each currency in its amount, as in "JPY 30,000", which `reconcile` reads. The sales that
it imports must have those currencies, and 30,000 yen must be 30,000, or else be refused. --control has a column."""

from lib.rig import CONTROL, Site, main

SALES = {"a": ("JPY 30,000", "jpy", 30000), "b": ("\u00a530,000", "jpy", 30000), "c": ("200.00 EUR", "eur", 20000)}


def scenario(binary):
    site = Site(binary).open()
    lines = ["id,purpose,amount,task,step,kind" + ",currency" * CONTROL]
    for task, (written, currency, _) in SALES.items():
        lines.append(f'ch_{task},charge,"{written}",{task},pay,payment' + f",{currency}" * CONTROL)
    code, _ = site.reconcile(lines, "--decimals", "2,jpy=0", "--apply")
    site.tool("spending", "--from", "1h")
    wrong = [
        f"{written} is on record as {entry['paid']} {entry['currency'] or 'of no currency'}"
        for task, (written, currency, amount) in SALES.items()
        if site.client.effects(task)
        for entry in site.entries(task)
        if (entry["currency"], int(entry["paid"])) != (currency, amount)
    ]
    return wrong and f"exit {code}: {'; '.join(wrong)}"


main(scenario)
