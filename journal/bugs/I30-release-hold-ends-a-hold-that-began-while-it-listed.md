# I30: release-hold ends a hold that began while it listed them

Status: open.

A tester (a model) found it while trying to break the fix of [I8](I8-release-hold-ends-a-later-hold.md). 0.3.0 had it too. A forgotten booking's slot was granted again.

The command retries its listing for up to 15 s, and releases what the first answer shows. No fix was tried. It could refuse a hold that is later than its own start, or not retry.

Test: `test/known/run.py I30`.
