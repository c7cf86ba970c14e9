"""A charge that needs a room is made after the last backup, and is imported after the restore. Its job is retried with
the same `needs`, and is handed that charge. Later the room is cancelled.
Right: that step is refused, or the charge is listed or refunded."""

import subprocess

import intentledger as il

from kit import BIN, DIR, Shop, control, name, outcome, play, serving, show, until, verdict
from run import dev_cluster, free_ports

inn, bank, task = Shop("inn"), Shop("bank"), name("trip")
PROVIDERS, ROOM, tokens = [inn.provider(), bank.provider()], il.Intent("lodging"), []


def command(addr, *args):
    done = subprocess.run([BIN, *args, "--addr", addr.split(",")[0]], capture_output=True, text=True, timeout=90)
    return done.returncode, done.stdout + done.stderr


def restored(before, after):
    """Backs up between `before` and `after`, and loses the cluster. Returns the restored one's address. It is held."""
    with dev_cluster(BIN, DIR / "old") as (addr, _), serving(*PROVIDERS, addr=addr) as ledger:
        before(ledger)
        control(command(addr, "backup", "--to", str(DIR / "backup"))[0] == 0, "the backup failed")
        after(ledger)
    addr = f"127.0.0.1:{free_ports(2)}"
    subprocess.Popen([BIN, "node", "--data", DIR / "new", "--listen", addr])
    restore = ("restore", "--from", str(DIR / "backup"), "--replicas", "1")
    control(until(lambda: command(addr, *restore)[0] == 0, 40), "the restore failed")
    return addr


def released(addr):
    control(until(lambda: command(addr, "release-hold", "--accept-data-loss")[0] == 0), "the hold was not released")
    return serving(*PROVIDERS, addr=addr)


def book(ledger):
    work = lambda a: a.perform(ROOM, lambda g: inn.act(g.token, "room"), provider=inn.name, request="room").token
    tokens.append(ledger.run(task, "hotel", work))


def pay(ledger):
    call = lambda g: bank.act(g.token, "charged", 300)
    work = lambda a: (
        a.perform(
            il.Intent("payment"),
            call,
            provider=bank.name,
            amount=300,
            needs=[ROOM],
            request="card",
            purpose="charge",
            currency="usd",
        ).token
    )
    tokens.append(ledger.run(task, "pay", work))


def main():
    addr = restored(book, pay)
    row = ["import", "--task", task, "--step", "pay", "--kind", "payment", "--provider", bank.name]
    row += ["--purpose", "charge", "--currency", "usd", "--request", '"card"']
    status, said = command(addr, *row, "--token", tokens[1], "--amount", "300", "--receipt", '"charged"')
    control(status == 0, f"the import said {said}")
    ledger = released(addr)
    pay(ledger)
    control(bank.cents() == 300, f"the retry left {bank.cents()} charged")
    got = outcome(lambda: ledger.run(task, "call-off", lambda a: a.cancel(tokens[0]).state))
    right = isinstance(got, Exception) or ledger.get_task(task).open or not bank.cents()
    verdict(bool(right), f"rooms: {inn.standing()}, charged {bank.cents()}, nothing listed; told {show(got)}")


play(main)
