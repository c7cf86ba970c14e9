# I31: folders that are put back with only the files of /dev/shm that differ bring no hold

Status: open.

A tester (a model) found it while trying to break the fix of [Y6](Y6-restored-witness-hides-folders-put-back.md). 0.3.0 had it too. A committed slot was granted again.

The label has the same content until a restart, so such a tool writes only the witness, and that alone is not taken for a copy. No fix was tried. A label that changes with the witness would show it.

Test: `test/known/run.py I31`.
