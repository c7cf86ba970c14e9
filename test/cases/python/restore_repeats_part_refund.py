"""After the last backup, 80 of a charge of 300 is refunded. The cluster is lost and restored. The operator does what
backup.md says for an effect that the ledger does not know, and the job is retried.
Right: the refund is not sent again."""

import subprocess

import intentledger as il

from kit import BIN, DIR, Shop, control, name, outcome, play, serving, show, until, verdict
from run import dev_cluster, free_ports

bank, task = Shop("bank"), name("order")
PROVIDERS, tokens = [bank.provider()], []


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


def charge(attempt, change):
    def call(grant):
        tokens.append(grant.token)
        return bank.act(grant.token, f"{change:+}", change)

    terms = (
        dict(purpose="refund", key="return-1") if change < 0 else dict(purpose="charge", currency="usd", request="card")
    )
    return attempt.perform(il.Intent("payment"), call, provider=bank.name, amount=abs(change), **terms).token


def refund(ledger):
    return outcome(lambda: ledger.run(task, "return-1", lambda a: charge(a, -80), patience=10))


def main():
    addr = restored(lambda ledger: ledger.run(task, "pay", lambda a: charge(a, 300)), refund)
    control(bank.ever() == ["+300", "-80"], f"before the loss the bank had {bank.ever()}")
    row = ["import", "--task", task, "--step", "return-1", "--kind", "payment", "--provider", bank.name]
    row += ["--token", tokens[1], "--amount", "80", "--receipt", '"-80"']
    _, said = command(addr, *row, "--purpose", "refund", "--id", "re_1", "--step-key", "return-1", "--of", tokens[0])
    got = refund(released(addr))
    verdict(bank.cents() == 220, f"the bank has {bank.ever()}; the import said {said[:130]!r}; told {show(got)}")


play(main)
