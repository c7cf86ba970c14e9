# B2: an import drops the rows above its header

Status: fixed.

An independent tester (a model) sorted a sheet with its header. The rows that landed above it were skipped as a title, the command exited with 0, and
their rooms were granted again.

**Cause.** The search for the header threw away whatever came before it, even lines that it could not parse.

**Fix.** A line above the header stops the import if it fills more than half of the columns, or has two cells and reads as an effect. Any other is printed as a
title. A header that is repeated lower down is skipped, and one with other columns stops the import.

**Test.** `TestWhatCouldBeMisreadIsRefused`. Of 73 variants of a sample sheet, as programs and people save them, none was misread.

**Cost.** A title with many cells must be deleted.
