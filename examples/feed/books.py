"""Keeps PostgreSQL's copy of a namespace's entries and claims exact. It may be killed at any moment.

python -m examples.feed.books "dbname=finance"
"""

import sys
from dataclasses import asdict

import psycopg

from intentledger import FeedEvent, Ledger, Unavailable

TABLES = """
CREATE TABLE IF NOT EXISTS feed (one bool PRIMARY KEY DEFAULT true, cursor text NOT NULL DEFAULT '');
INSERT INTO feed DEFAULT VALUES ON CONFLICT DO NOTHING;
CREATE TABLE IF NOT EXISTS entries (
    task text, id bigint, at timestamptz, token text, provider text, purpose text, currency text,
    paid bigint, held bigint, actor text, stale bool DEFAULT false, PRIMARY KEY (task, id, at));
CREATE TABLE IF NOT EXISTS claims (
    task text, token text, id bigint, provider text, state text, amount bigint, loose_ends text[],
    stale bool DEFAULT false, PRIMARY KEY (task, token));
-- Entries that a restore has taken from the ledger. Reconcile these with their providers.
CREATE TABLE IF NOT EXISTS rewound (LIKE entries);
"""

ENTRY = """
INSERT INTO entries VALUES (%(task)s, %(id)s, to_timestamp(%(at)s), %(token)s, %(provider)s, %(purpose)s,
    %(currency)s, %(paid)s, %(held)s, %(actor)s)
ON CONFLICT (task, id, at) DO UPDATE SET stale = false"""

CLAIM = """
INSERT INTO claims VALUES (%(task)s, %(token)s, %(id)s, %(provider)s, %(state)s, %(amount)s, %(loose_ends)s)
ON CONFLICT (task, token) DO UPDATE
SET id = excluded.id, state = excluded.state, amount = excluded.amount, loose_ends = excluded.loose_ends, stale = false
WHERE claims.stale OR claims.id < excluded.id"""

STATEMENTS = {
    "claim": [CLAIM],
    # A replay sends all that is on record, so what is still stale at its end was rewound.
    "replaying": ["UPDATE entries SET stale = true", "UPDATE claims SET stale = true"],
    "replayed": [
        "WITH gone AS (DELETE FROM entries WHERE stale RETURNING *) INSERT INTO rewound SELECT * FROM gone",
        "DELETE FROM claims WHERE stale",
    ],
    # The ledger has forgotten the task, but its money did move.
    "erased": [f"UPDATE {table} SET stale = false WHERE task = %(task)s" for table in ("entries", "claims")],
}


def storable(fields: dict[str, object]) -> dict[str, object]:
    """A name in the ledger may hold a NUL, which PostgreSQL's text cannot."""
    return {
        name: value.replace("\0", "\N{SYMBOL FOR NULL}") if isinstance(value, str) else value
        for name, value in fields.items()
    }


def take(db: psycopg.Connection, event: FeedEvent) -> None:
    for statement in STATEMENTS[event.kind]:
        db.execute(statement, storable(vars(event)))
    if event.entry:
        db.execute(ENTRY, storable(vars(event) | asdict(event.entry)))


def copy_page(ledger: Ledger, db: psycopg.Connection) -> bool:
    """Stores a page and its cursor together, and returns whether the tables are up to date."""
    with db.transaction():
        [(cursor,)] = db.execute("SELECT cursor FROM feed FOR UPDATE")
        page = ledger.feed(cursor)
        with db.pipeline():
            for event in page.events:
                take(db, event)
        db.execute("UPDATE feed SET cursor = %s", [page.cursor])
    return page.caught_up


def main(database: str) -> None:
    with Ledger() as ledger, psycopg.connect(database, autocommit=True) as db:
        db.execute(TABLES)
        while True:
            try:
                copy_page(ledger, db)
            except Unavailable as outage:
                print(outage, file=sys.stderr)


if __name__ == "__main__":
    main(sys.argv[1])
