# K705: a private method hides its field

Status: fixed.

A model tester found it on real nodes. A request's `#hotel` was read only by a `#private` method, and compiled for ES2020. A change of hotel was handed the old booking.

**Cause.** The compiler moves such a method out of its class, and since A606 its call did not count.

**Fix.** A class is refused if it both calls such a method and writes a private field. One with only public data still goes.

**Test.** "an instance of a class is a request only if it has a toJSON" in `doubts.test.ts`.
