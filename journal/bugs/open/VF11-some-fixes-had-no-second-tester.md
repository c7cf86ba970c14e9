# VF11: some fixes of 0.7.0 had no second tester

Status: open.

A model that read the journal of 0.7.0 listed them: RU27, RU30, RU31, SB10, SB11, KY10, KY11, and QC1 to QC5. Those of KY10 and QC2 have tests that nobody has seen fail.
No fault is shown. Running each test without its fix would settle it.
