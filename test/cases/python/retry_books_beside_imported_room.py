"""A worker books a room after the last backup, and fails. After the restore the operator imports the room with its
token, and with only the columns that are needed. The retry's model shifts the dates.
Right: one room stands, as without the restore."""

import subprocess

import intentledger as il

from kit import BIN, DIR, Shop, control, name, outcome, play, serving, show, until, verdict
from run import dev_cluster, free_ports

inn = Shop("inn")
PROVIDERS, tokens = [inn.provider()], {}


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


def book(attempt, trip, month):
    intent = il.Intent("lodging", "ann", il.nights(f"2031-{month}-10", f"2031-{month}-12"))
    call = lambda g: inn.act(tokens.setdefault(trip, g.token), f"{trip} {month}")
    return attempt.perform(intent, call, provider=inn.name, request=month).receipt


def fail_after_booking(ledger, trip):
    with ledger.begin(name(trip), "hotel") as attempt:
        book(attempt, trip, "04")


def main():
    addr = restored(
        lambda ledger: fail_after_booking(ledger, "kept"), lambda ledger: fail_after_booking(ledger, "lost")
    )
    row = ["import", "--task", name("lost"), "--kind", "lodging", "--subject", "ann", "--provider", inn.name]
    row += ["--from", "2031-04-10", "--to", "2031-04-12", "--token", tokens["lost"], "--receipt", '"lost 04"']
    if command(addr, *row)[0]:  # It may insist on the step.
        control(command(addr, *row, "--step", "hotel")[0] == 0, "the import was refused")
    ledger = released(addr)
    control(ledger.run(name("new"), "hotel", lambda a: book(a, "new", "04")) == "new 04", "a new trip could not book")
    got = {
        trip: outcome(lambda: ledger.run(name(trip), "hotel", lambda a: book(a, trip, "05")))
        for trip in ("kept", "lost")
    }
    control("kept 05" not in inn.standing(), "a room that the backup had was booked again")
    rooms = [room for room in inn.standing() if room.startswith("lost")]
    verdict(len(rooms) == 1, f"rooms standing: {rooms}; told {show(got['lost'])}")


play(main)
