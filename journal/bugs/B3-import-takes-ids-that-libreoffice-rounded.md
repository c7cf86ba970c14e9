# B3: an import takes ids that LibreOffice has rounded

Status: fixed.

An independent tester (a model) imported `8.20982911946155E+017` as a task and as a subject, and the real ids were granted their rooms again.

**Cause.** The pattern for a rounded id knew only Excel's form, with a capital E and two digits of exponent. Only cells were checked, and flags were merged in
afterwards. [V7](V7-import-takes-ids-rounded-with-small-e.md) has the same cause.

**Fix.** `ParseEffect` checks cells and flags alike, and the subjects and spans in `needs`. It refuses any exponent that has a point or a plus sign, `482913.0`,
and a spreadsheet's errors such as `#N/A`. A long number with only zeros after its 15th digit needs `--as-typed`. An id such as `12e45` is taken.

**Tests.** `TestWhatCouldBeMisreadIsRefused` and `TestFlagsAreHeldToTheRulesOfCells`. The tester's script passed before the fix, by accident: one of its rows was
refused for its receipt, and the other was imported wrongly. Both are now refused.

**Cost.** One real id of 17 digits in a hundred needs `--as-typed`, and that flag then lets a rounded one pass too.

**Ids of 16 digits.** A rounded one ends in 0, and so does one real id in ten. Since VB3, each needs `--as-typed`.
