# P36: tools that differ only in data pass for each other

Status: open.

It is what the fix of [P23](P23-tools-with-one-name-pass-for-each-other.md) leaves, as its author (a model) saw. Two tools with one name and equal arguments still count as one call if they differ only in
numbers or in data that is read at run time, and no adapter offers both. So they do if the retry's process has not made the first, or the effect is from before level 4.

**No fix is possible** without refusing ordinary work. A closure around a cabin that was read from a file cannot be told from one around a run's id, whose retry must be a repeat.
Nor can a tool that this process does not know be told from an earlier deployment's version of the same tool. Older effects have nothing stored to compare.

Test: `test/known/run.py P36`.
