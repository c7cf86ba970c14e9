# K40: the replay of an amended booking lets a charge pay the old price

Status: fixed.

A tester (a model) found it in 5cb80ac. A room of 900 was amended to 300 by another session. A retry sent the booking and a charge of 900 together, and 900 was charged.

The proxy counted a replay as a success unless an amendment had moved its slot, and marked the amendment as seen before the model had read the answer. A replay that an amendment
has overtaken is now a failure, and marks nothing as seen. The exception is a first call whose slot and stated amount still stand.

Cost: a retry that repeats a booking and its amendment in one turn has the amendment withheld, and must repeat it.

Test: `TestAnAmendedEffectIsNotTakenForItsFirstCall` in `test/mcp/amended_test.go`.
