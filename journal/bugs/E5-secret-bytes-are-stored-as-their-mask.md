# E5: SecretBytes are stored as their mask

Status: fixed.

A tester (a model) found it in 0.3.0. Two vouchers passed for one, and a check sent the mask.

A secret was compared only with what stood in its own place, and only as text. A request is now refused if it holds a secret that is not excluded, and that secret's mask anywhere.

Test: `test_a_mask_is_refused_wherever_it_ends_up` in `sdk/python/tests/test_values.py`.
