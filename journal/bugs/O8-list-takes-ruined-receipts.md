# O8: the console's list takes ruined receipts, and drops rows above its header

Status: fixed.

An independent tester (a model) sent a list with the receipts `8.20982911946155E+017` and `#N/A`, and one row above the header. The receipts were recorded, and the row was not mentioned.

**Cause.** B2 and B3 were mended only in `import`.

**Fix.** The list has the import's patterns, names each row above the header, and refuses a second header with other columns.

**Test.** "what could be misread is refused, with its line" in `test/console/sheet.test.js`.

The tester's script cannot judge the fix: all its rows are now left alone, and it waits to press the disabled Settle button. Without that press it passes.
