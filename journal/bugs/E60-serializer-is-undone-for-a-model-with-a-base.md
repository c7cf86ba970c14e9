# E60: a serializer is undone for a model with a base

Status: fixed.

A tester (a model) found it while trying to break the fix of [E33](E33-subclass-is-still-cut-to-its-base.md), which caused it before any release. A nested model's short form had all its fields added, if it had a base with none. So an equal retry differed.

That fix took any model class for the declared one. A base with no fields now counts only if the field's annotation names it.

Test: `test_a_serializers_short_form_stands_though_the_model_has_a_base_with_no_fields`.
