# K712: an equal Command asks for ever

Status: limit.

A model tester found it on real nodes. A room's yes came with an update, under which the node asked about a flight. Each later `Command(resume=True)` had the same update, and was dropped.

**Cause.** `Answers.brings_new` takes an equal Command for a copy of the one that no guard used.

**Why it stays.** A queue that delivers the room's yes again sends the same Command to the same checkpoint as a person who approves the flight.
Taking it would book a flight that nobody has approved. A yes that names its interrupt, or has another update, is taken at once.

**Test.** `test/finds/clients/langgraph_same_update_asks_for_ever.py` shows it.
