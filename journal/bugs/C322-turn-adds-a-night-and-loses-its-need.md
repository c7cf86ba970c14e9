# C322: turn adds a night and loses its need

Status: fixed.

An independent tester (a model) found it in b9761348. A turn added a night, and its charge was UNMET.

**Cause.** Only an amendment with no purpose counted as changing a needed token. **Fix.** Stated ones do too.

**Test.** `TestATurnPassesJustIfAllItsCallsCanBeMade`.
