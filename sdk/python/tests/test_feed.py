"""The feed, and examples/feed."""

import subprocess
import sys

import psycopg
import pytest
from conftest import ROOT, dev_cluster, eventually, free_ports
from test_travel_example import has_postgres

from examples.feed import books
from examples.travel.crash_run import postgres
from intentledger import Intent, Ledger

PAYMENT = Intent("payment")


def move(ledger, task, purpose, amount, **terms):
    with ledger.begin(task, purpose) as attempt:
        attempt.perform(
            PAYMENT,
            lambda _: "ok",
            provider="bank",
            purpose=purpose,
            amount=amount,
            currency="usd",
            request=purpose,
            **terms,
        )


def command(binary, address, line):
    subprocess.run([binary, *line.split(), "--addr", address], check=True)


def test_a_feed_has_the_entries_of_a_task(binary, cluster, client, ledger, task):
    command(binary, cluster[0], "provider set bank")
    command(binary, cluster[0], "feed --keep 1h")
    page, events = client.feed("now"), []
    move(ledger, task, "charge", 500)
    move(ledger, task, "refund", 80, key="return-1")
    while len(events) < 3:
        page = client.feed(page.cursor)
        events += [event for event in page.events if event.task == task]
    assert [(e.state, e.amount) for e in events] == [("committed", 500), ("amended", 500), ("committed", 420)]
    assert [event.entry for event in events if event.entry] == ledger.entries(task)


@pytest.mark.skipif(not has_postgres(), reason="needs PostgreSQL")
def test_the_tables_stay_exact_through_kills_and_a_restore(binary, tmp_path, monkeypatch):
    with postgres() as database, psycopg.connect(database, autocommit=True) as db:
        db.execute(books.TABLES)

        def total(table):
            return db.execute(f"SELECT count(*), coalesce(sum(paid), 0) FROM {table}").fetchone()

        with dev_cluster(binary, tmp_path / "old", 1) as [address]:
            monkeypatch.setenv("INTENTLEDGER_ADDR", address)
            command(binary, address, "provider set bank")
            with Ledger() as ledger:
                move(ledger, "trip-0", "charge", 500)
                command(binary, address, "feed --keep 1h")
                for trip in range(1, 4):
                    with subprocess.Popen([sys.executable, "-m", "examples.feed.books", database], cwd=ROOT) as copier:
                        try:
                            eventually(lambda trips=trip: total("entries")[0] >= trips)
                            move(ledger, f"trip-{trip}", "charge", 500)
                        finally:
                            copier.kill()
                command(binary, address, f"backup --to {tmp_path}/backup")
                move(ledger, "trip-0", "refund", 80, key="return-1")
                move(ledger, "lost\0", "charge", 7)
                eventually(lambda: books.copy_page(ledger, db))
        assert total("entries") == (6, 1927)

        address = f"127.0.0.1:{free_ports(2)}"
        monkeypatch.setenv("INTENTLEDGER_ADDR", address)
        with subprocess.Popen([binary, "node", "--data", tmp_path / "new", "--listen", address]) as node:
            try:
                command(binary, address, f"restore --from {tmp_path}/backup --replicas 1 --partitions 3")
                with Ledger() as ledger:
                    eventually(lambda: books.copy_page(ledger, db))
            finally:
                node.terminate()
        assert (total("entries"), total("rewound")) == ((4, 2000), (2, -73))
        assert db.execute("SELECT state, count(*) FROM claims GROUP BY 1").fetchall() == [("committed", 4)]
