# VB4: a failed replacement leaves no room

Status: limit.

The project's journal admitted this, and a model that read it listed it. A step replaces its room, the new call times out, and the step is then UNDONE. The old room has gone, and is listed as LOST. The workers' check counted that as a failure.

**Why no ledger can avoid it.** `replace` asks for the old room to go before the new one is booked. Take two runs that are equal up to that cancellation. In one the hotel then accepts, and in the other it never does.
The first needs the cancellation, and the ledger cannot tell them apart. The law is kept, since the room is listed. `swap` books first.

That holds only if the provider fails the new call. A replacement that the ledger itself then refuses was a bug, K901.

So that checker is wrong to refuse every such listing. The ledger's scenarios in `lineages.txt` demand it.
