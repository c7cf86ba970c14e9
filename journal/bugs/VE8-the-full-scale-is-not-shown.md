# VE8: 6,000 effects a second on 300 nodes are not shown

Status: not a bug.

A model that read the manual and the journal of 0.7.0 listed it. It is a gap in the evidence, with no fault shown. Such a run needs more than one machine. [Performance](../../docs/performance.md) says what was measured.
