# A606: a request with a compiled private method is refused

Status: closed. Since 0.9.0 every class needs a `toJSON`, and the refusal says so. See [E7](E7-private-fields-are-stored-empty.md).

A model tester found it. A class had only public data and a `#private` method, and was compiled for ES2020.

**Cause.** E7's fix took the compiler's helper for the read of a field.

**Attempt.** 0.8.0 left out TypeScript's forms for a method and an accessor, which bred K705.
