# MO3: one name in two Unicode forms pays twice

Status: fixed.

A model tester found it. A task was named after the file café-0417.pdf, which two file systems spell in two ways. Each spelling paid.

**Cause.** Task and step names are compared byte for byte.

**Fix.** From level 7 a new name must be in NFC. Names are never normalized, since their bytes choose their partition, and a stored task would be hidden from its retry. Stored and imported names go on. [MO7](MO7-a-stored-name-can-gain-a-twin.md) is what is left.

**Test.** `TestANewNameMustBeInNFC` and `TestAStoredOrImportedNameGoesOn`.
