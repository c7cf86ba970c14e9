# VF7: the model of the rules is incomplete

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. `test/model` disagrees on about one fresh trip in 100,000. It was several times changed to follow the ledger, and knows neither stated purposes nor the joined `Begin`.

**Trigger.** Fresh seeds.

**The reviewer's view.** Bug: have another author extend it.

It has no failing test yet.
