# TS1: the console shows a revoked key's data to the next key

Status: fixed.

A tester (a model) found it in 0.6.0. A task's name and token stayed on screen after another namespace's key had signed in. With a claim ticked, the whole queue stayed. An address from a search by token kept every page of the next key refused.

**Cause.** Signing in cleared the page's main part only. Notices, dialogs, ticks and the address outlived the key, and a page that kept still made no call that could be refused.

**Fix.** Any call that is refused as unauthenticated loads the page anew, at its first address. Clearing each part by hand was rejected: an answer that is still on its way would draw again afterwards.

**Test.** "a revoked key leaves nothing" and "an address that one key has led to" in `test/console/people.test.js`.
