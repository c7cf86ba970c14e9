# TL5: search denies a receipt that is on record

Status: fixed. Found by a model tester.

`123-456-789`, `AB-12-CD` and `WXYZ` were not found, nor `4821 7733 09` by `4821773309`.

**Cause.** Only runs that looked like an id were searched: four characters with a digit, or five capitals, among the first 32.

**Fix.** Any words in a row that spell the text match. Old indexes are not used until they are built again. See [the design](../search.md#what-a-reference-is).

**Test.** `internal/server/search/receipts_test.go`, and `test/console/search.test.js`.
