# XC7: a finished release answers any call

Status: fixed.

A model tester found it. A step of one call released a hold. Delivered again with a capture of 300, it returned the release's receipt.

**Cause.** The comparison left out what the step had ended, and accepted any call if nothing was left.

**Fix.** A release stays in it, whether the step made it or was handed it.

**Test.** The scenarios in `still_stands.txt`.
