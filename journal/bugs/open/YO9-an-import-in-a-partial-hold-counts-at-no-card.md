# YO9: an import in a partial hold counts at no account until the release

Status: open.

A model tester imported an outside charge of 900 into a held partition. Its card's partition served, and granted another trip 900 of a limit of 1,000. An exclusive slot should go the same way.

**Cause.** A held partition sends its accounts nothing, since it may have forgotten what it told them.

**No fix has been tried.** It could send statements that only raise a position.

**Test.** `test/finds/six-nodes/import_in_a_partial_hold_counts_at_no_card.py`.
