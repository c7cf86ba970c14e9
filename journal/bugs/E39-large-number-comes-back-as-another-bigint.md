# E39: a large number comes back as another bigint

Status: fixed.

A tester (a model) found it in 0.4.0. The fix of [E8](E8-long-id-that-ends-in-zeros-is-rounded.md) caused it. In TypeScript a `number` above 2^53 came back as a `bigint` of another value, on which a check threw for ever.

JSON prints a number by its shortest digits, padded with zeros, and those read as a long integer. Such a number is now written with an exponent. The ledger compares
objects and arrays by value, so a stored request still matches. Its exact digits would not have.

**Cost.** Other languages read it as a float. A request that is nothing but such a number differs from one that was stored before.

Test: "a large number comes back as that number, though it prints like an integer that it does not hold".
