# E33: a subclass is still cut to its base

Status: fixed.

A tester (a model) found it in 0.4.0. The fix of [E4](E4-subclass-of-an-empty-model-is-stored-empty.md) caused one part, and missed two. A retry with another card was handed the first card's receipt,
if the declared base allowed extra fields, had only a computed field, or added a tag.

**Cause.** Extra fields that were dumped hid the subclass's that were not. And a base with no fields counted only if the dump was empty.

**Fix.** The two are tested apart, and a base with no fields counts if it is the declared one. A secret is also refused as a dictionary's key and as a computed field.

**Cost.** Such a call that was stored without its fields differs from its retry, which under `replace` or `swap` books again (E72). Nothing is stored by which to tell that retry from another card.

Tests: `test_a_subclass_is_stored_whole_whatever_its_base_adds`, `test_a_mask_is_refused_as_a_key_and_as_a_computed_field`.
