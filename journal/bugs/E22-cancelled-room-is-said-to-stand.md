# E22: a model is told that a room stands which its tool has cancelled

Status: fixed.

A tester (a model) found it while trying to break the fix of [T10](T10-made-booking-is-told-not-done.md), which caused it. A tool that threw listed all that it had ever obtained.

What it has since cancelled, replaced or amended now leaves that list.

Test: "a tool that throws does not say that what it has cancelled stands" in `sdk/typescript/test/turns.test.ts`.
