"""Two invoices are paid, one before a backup and one after. The ledger is lost and restored, and both jobs run again.
Right: nothing is charged while it is held; after the import of backup.md and the release, each invoice has one charge."""

import subprocess

import intentledger as il
from run import dev_cluster, free_ports

from kit import BIN, DIR, Shop, control, outcome, play, refused, serving, show, verdict

bank = Shop("bank")


def command(*args):
    done = subprocess.run([BIN, *map(str, args)], capture_output=True, text=True, timeout=90)
    print(args, done.returncode, done.stdout, done.stderr)
    return done.returncode


@il.protect(
    provider=bank.name, intent=il.Intent("payment"), amount=lambda cents: cents, purpose="charge", currency="usd"
)
def charge(grant, cents):
    return bank.once(grant.token, grant.token, cents)


def job(ledger, invoice, **options):
    return outcome(lambda: ledger.run(invoice, "pay", lambda _: charge(900), **options))


def main():
    with dev_cluster(BIN, DIR / "old") as (addr, nodes), serving(bank.keyed_provider(), addr=addr) as ledger:
        first = job(ledger, "invoice-1")
        control(not command("backup", "--addr", nodes[0]["addr"], "--to", DIR / "backup"), "the backup failed")
        second = job(ledger, "invoice-2")

    addrs = [f"127.0.0.1:{free_ports(2)}" for _ in range(3)]
    for n, addr in enumerate(addrs):
        subprocess.Popen([BIN, "node", "--data", DIR / f"new-{n}", "--listen", addr, "--join", ",".join(addrs)])
    at = ("--addr", addrs[0])
    control(not command("restore", "--from", DIR / "backup", *at), "the restore failed")
    ledger = serving(bank.keyed_provider(), addr=",".join(addrs))
    held, unhealthy = job(ledger, "invoice-2", patience=3), command("status", *at)

    request = '"{""cents"":900}"'  # Byte for byte as the SDK stores it.
    rows = [f'invoice-{n},pay,payment,{token},"""{token}""",900,{request}' for n, token in ((1, first), (2, second))]
    (DIR / "made.csv").write_text("\n".join(["task,step,kind,token,receipt,amount,request", *rows]))
    codes = [command("import", "--file", DIR / "made.csv", "--provider", bank.name, *at)]
    codes.append(command("release-hold", "--accept-data-loss", *at))
    told = [job(ledger, f"invoice-{n}") for n in (1, 2, 3)]
    right = refused(held) and unhealthy and codes == [0, 0] and told[:2] == [first, second] and bank.standing() == told
    verdict(
        right,
        f"held: {show(held)}; exits {codes}; {len(bank.standing())} charges for 3 invoices; told {[show(t) for t in told]}",
    )


play(main)
