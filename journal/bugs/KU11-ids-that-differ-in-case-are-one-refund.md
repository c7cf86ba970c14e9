# KU11: ids that differ only in case are one refund

Status: fixed, but for a limit.

A model reviewer found it by reading. A refund for the subject `re_Ab` was handed the equal refund of `re_aB`, and was never made. And a name with both `'` and `´` could get two slots.

**Cause.** Subjects are folded, and a retry could respell any.

**Fix.** An equal call whose names were spelled otherwise differs. A retry may respell its own call once, but not if its kind has `refund` in it and its subject is like an id: one word with a letter beside a digit or after an underscore. Every mix of the two signs is looked up, for up to four apostrophes.

**Test.** `spelled.txt` and `spelled_ids.txt` among the ledger's scenarios.

**The limit.** A retry asks for `ann` after `Ann`. That may be one traveller, who must be handed her room, or two ids. The requests are the same. Refusing ids of every kind was tried, and stopped a retry that wrote flight BA117 as ba117 ([R511](R511-retry-cannot-respell-a-flight.md)).
