# C5: a repeated import is refused after a correction

Status: fixed.

A tester (a model) found it in 0.4.0. An import that was run again was CONFLICT once its receipt or amount had been corrected.

An import whose token was known was compared only with the claim as it stood. It is now also compared with all that the claim has had on record, as other imports are.

Test: the last scenario of `import.txt`.
