# VE10: the image and the chart have never run

Status: not a bug.

A model that read the manual and the journal of 0.7.0 listed it. It is a gap in the evidence, with no fault shown. [The manual](../../docs/deployment.md) says what was checked.
