# YK6: a kept sale answers with its last part

Status: fixed.

A model tester found it. A retry that kept its room got the receipt of the breakfast that had been added, and could then not repeat that `add`.

**Cause.** The answer showed the sale's last part.

**Fix.** It shows the part before the follow-ups, with the last as `amended_to`. A model is still shown what stands.

**Test.** The scenarios in `second_calls.txt`.
