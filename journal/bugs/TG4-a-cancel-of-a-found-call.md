# TG4: a gateway's cancel said that nothing was on record

Status: fixed. No release had it.

A gateway died in a call. While that was in doubt, the agent's cancel got a final 409. Once the effect was found and cancelled, a repeat of the cancel got 409 too, since it had never been committed.

**Fix.** A cancel reads all of the task's claims. With no match and a call still open, it answers 503.

**Test.** `TestACancelOfACallWhoseGatewayDied`.
