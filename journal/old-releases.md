# Old data opens, and old programs need not run

## The problem

0.6.0 could judge at four cluster levels, and serve the SDKs of every release. The rules had 91 level checks in 33 files, all but 8 of them for level 1,
and each new rule had to be right at every level. The code for old workers had two open bugs of its own, J28 and P33.

## Clusters

| Option | Result |
| --- | --- |
| Keep every level's rules | The money rules would have had three more forms to keep. |
| Judge by today's rules at any level | A 0.2.0 follower would fold facts that it does not know, in an entry that says it can. |
| Refuse to start below level 4 | The level could never rise, since running members raise it. |
| **Below level 4, serve only status and membership** | Chosen. A cluster that is stopped and started is at level 5 within seconds. |

Two things still act below level 4 without a client: leases, and a hold. Leases stand still, or a node that migrated for minutes longer than its peers would
have every live attempt fenced. Whatever a leader writes is marked level 4, so an old member stops at it unharmed.

The price is that a cluster older than 0.5.0 has an outage until its last member is upgraded or removed, unless it goes through 0.6.0.

The tests made old tasks by running the old rules. They now open records that 0.6.0 wrote at levels 1 to 3, in `ledger/testdata/old`.

## Workers

No SDK says which release it is. A worker of 0.1.0 is known only by what its poll lacks: `heeds_search_only`.

| Option | Result |
| --- | --- |
| Refuse every poll without the field | It refuses scripts on the JSON API, and 0.6.0's Python workers that have a check of their own. |
| Give such a poll no check of a pending effect, or at an idempotent provider | Those same workers would silently stop resolving doubts. |
| **Refuse it only on an HTTP/2 stream** | Chosen. Every SDK of 0.1.0 polls there. Scripts make single calls, and 0.6.0's Python uses HTTP/1.1. |

An earlier entry said that the old polls and a script's were the same, byte for byte. The messages are, but they come through different doors.
A gRPC client of one's own that polls on a stream must set the field.
