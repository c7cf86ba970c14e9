# F207: revoked keys open request

Status: fixed.

An independent tester (a model) found it in b9761348. A request whose body came after a revocation was served.

**Cause.** The key was checked only at the headers. **Fix.** It is checked again after the body, and after a feed's wait.

**Test.** `TestARequestWhoseBodyComesAfterItsKeysRevocationIsRefused`.
