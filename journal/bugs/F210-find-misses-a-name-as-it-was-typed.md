# F210: `find` misses a name as it was typed

Status: fixed.

A model tester found it. Plain use. **`find` says that no claim has a name, when given the very text of its subject,** with or without the index. It does so for Hawaiian and Uzbek names (U+02BB), O'Neil with U+02BC, Persian names with U+200C, and soft hyphens.

**Cause.** A subject is stored after `ledger.Normalize`. The query does not go through that (`search/terms.go:133`).

**Fix.** The query is normalized for subjects, and left as it is for keys. No index changes.

**Test.** `TestANameOrAKeyIsFoundAsItWasTyped`.
