# K60: two files that were joined are imported under the wrong columns

Status: fixed.

A tester (a model) found it in 0.5.0, and 0.4.0 has it too. Both were saved as "CSV UTF-8", with their columns in different orders. The import exited with 0, and the agent booked the room again.

**Cause.** The second header began with a byte order mark, and a header with an unknown column was not taken for one.

**Fix.** Those marks are dropped, and a row is a header if most of its cells name columns. The console's lists were read for it: they trim the mark, and allow unknown columns.

**Test.** `TestWhatCouldBeMisreadIsRefused`.
