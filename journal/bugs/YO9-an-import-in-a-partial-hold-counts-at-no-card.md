# YO9: an import in a partial hold counts at no account until the release

Status: fixed.

A model tester imported an outside charge of 900 into a held partition. Its card's partition served, and granted another trip 900 of a limit of 1,000.

**Cause.** A held partition sent its accounts nothing, since it may have forgotten what it told them.

**Fix.** It now sends *raises*, which never lower a count and so need no serial. They are logged, so they outlive a leader, and the recount that ends a hold drops them. Exclusive slots go the same way.
Refusing every claim at every account during any hold was the other option. It would have stopped the partitions that lost nothing.

**Cost.** An import during a hold writes one more record for each account. If the card had counted that effect before it was lost, it counts it twice until the release. A node of 0.9.0 ignores raises, and they are sent again.

**Test.** `raises_test.go` in `internal/server/accounts`, and `test/finds/six-nodes/import_in_a_partial_hold_counts_at_no_card.py`.
