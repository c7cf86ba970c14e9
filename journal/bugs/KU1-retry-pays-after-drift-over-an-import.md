# KU1: an attempt pays after it was refused over an import

Status: fixed.

A reviewer (a model) found it in 0.6.0. A room of 400 was imported with no step. An attempt's booking of other nights was DRIFT. It then paid 900 and finished, and nothing was listed.

**Cause and fix** are those of [K162](K162-retry-pays-after-drift-over-an-amended-room.md).

Test: `owed.txt` among the ledger's scenarios.
