# No money moves while a booking is owed

## The problem

A retry inherits a room of 300. It asks for a room of 900, which is refused, and for a charge of 900, which goes through. The
customer has paid 900 for a room of 300, and nothing is listed.

0.6.0 stopped the charge only if the room's refusal came first. So each SDK made a new claim sleep 50 ms, ranked the parallel calls with
a dry run, and let refusable ones go ahead. That bred E25, E37, E61, E66, E69, E80, E81, E84 and E87, in three languages, and still left these:

| Bug | The charge went through because |
| --- | --- |
| E38 | it changed an earlier charge and had no `needs`, so no client could tell it from the change of a room |
| KU2 | the program paid first, and booked 51 ms later |
| K162, KU1 | the room in the way was another step's amendment, or an import, and only a step's own claims put it at odds |
| K81 | it had no `needs`, and stood beside the repeat of a room that had since been amended |

Two conformance scenarios had been given `needs` to make them pass, and two had been deleted.

## Options

| Rule | Result |
| --- | --- |
| Every change waits in the client | Built for 0.5.0 and undone: charges then overtook the change of their own room. |
| A change of an owed effect waits for older owed effects of other kinds (a prototype of 22 lines) | It cures E38 and K162. A new charge still needs the window, and so does the amendment of another step's charge. |
| Nothing new is granted while anything is owed | Not built. A retry that books its hotel before its flight, as a model or a Go map may, would be refused for no gain. |
| No charge is granted while any booking is owed | A program that holds the card and then books could never replace a lapsed hold: the hold waits for the room, and the room comes after the hold. |
| **A claim waits for the owed effects that it needs. A charge with no `needs` waits for every owed booking. Bookings that an earlier attempt made only after this same call was answered do not count.** | Chosen |

The exception goes by the answer, not by the grant. If the first attempt sent both calls at once, the charge may have been granted first by chance, and that shows no order.

The first build had no other exception, and failed the adapters' tests in Python and TypeScript. A retry's model is told "this room stands, do not repeat it", and then only pays.
Every such program of 0.6.0 would have been refused once, and sent back to keep its room. So a charge for exactly what the bookings cost goes through. If the room stays, that money is right. If it is then changed, the charge is
unfounded, as it would be with no crash. An amount that the SDK worked out from the needs is no sign that its caller knows them, so that charge waits.

An import with no step is owed only by steps that claim its kind, so a step that only pays may need it. The refusal of a booking over it now puts the attempt at odds, as any other does.

## Waiting

The charge may simply have arrived a millisecond before the repeat of its room. So the leader holds a DRIFT for up to 250 ms, and judges it again at each change.

The refusal does not have `may_pass`. The SDKs of 0.6.0 ask again until their patience ends for any refusal that has it, so a retry that never
repeats its room would have stood still for 90 s. The 250 ms decide only how soon a caller hears, never whether money moves.
A client that knows of a slower call of its own, such as one whose guard asks a person, asks again when that has ended.

The first build put the attempt at odds as soon as it held a claim. The check of real nodes' histories caught that: a claim that was held as DRIFT, and then answered CONFLICT, had left
the trace of a refusal that nobody was given. A held claim now changes nothing, and its last judgement is told that it is the last.

A replacement is two writes. Between them a charge for "all rooms" would have left one out, so it is UNMET then, and is held in the same way.

## What it costs

- A retry that pays another amount without repeating its booking must keep it first. Its Finish always asked for that.
- A caller who is refused as DRIFT hears it 250 ms later.
- The 106 outside programs that held on 0.6.0 still hold, unchanged.

## What is left

The ledger cannot tell that a call of another kind than `payment`, with no purpose and no `needs`, is a charge. It holds such a call for the 250 ms, and then grants it. And a program that pays before it books can be refused its booking after it has paid, with or without a crash.
