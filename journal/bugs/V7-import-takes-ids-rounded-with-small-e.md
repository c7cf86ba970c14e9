# V7: an import takes `1.23e+11`, and a date's serial number in a flag

Status: fixed.

An independent tester (a model) imported ids as C and Python round them, and a span given as `--from 46449 --to 46452`. The rooms were granted again.

[B3](B3-import-takes-ids-that-libreoffice-rounded.md) has the cause, the fix and the tests. A bound from 40000 to 59999 that is no date must now be written
as `+46449` in a flag too.
