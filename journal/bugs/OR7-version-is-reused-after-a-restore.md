# OR7: a claim's version is reused after a restore

Status: fixed.

A tester (a model) found it in 0.6.0. A version was an offset in the history, and after a restore another fact came to lie there. A person's old KEPT then cleared a lost room that they had never seen.

**Fix.** A version is a hash of that offset and of the claim's state there. Adding the hold's floor, as views do, was tried first. That also changed the versions of claims which a restore had left as they were.

Test: `TestAVersionNamesNoOtherStateAfterARestore`.
