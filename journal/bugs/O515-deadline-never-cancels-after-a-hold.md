# journal/bugs/O515: a deadline never cancels after a bar in a hold

Status: fixed.

A model tester found it on real nodes. A late trip's payment was barred during a hold, and its room then stayed for good.

**Cause.** The close was put off, and nothing came back to it.

**Fix.** The deadline is due again, and passes at the release.

**Test.** O515 in `deadlines.txt`.
