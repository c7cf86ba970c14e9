# C306: a second cancel frees a replacement's share

Status: open.

A tester (a model) found it in b9761348. A live step has cancelled a room to replace it, and a second step asks to cancel that room too. Another trip then takes the account's share and the exclusive nights. The replacement is refused, and nothing is listed. That breaks the promises C59, C107, C134.

**Cause.** `wanted.go:243` ends the want whichever step asks, and `reserves.go:122` ends the reserve with the listing.

Test: `test/finds/core/second_cancel_frees_a_replacements_share.py`.
