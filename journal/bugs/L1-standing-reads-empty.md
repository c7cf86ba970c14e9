# L1: standing reads empty

Status: fixed.

An independent tester (a model) found it in d979f05. `GetStanding` said that nothing stood, after `ListWaiting` had read the store.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md).
Every call into a task now resets the count of reads that limits a page. `TestAPageOfStandingEffectsIsNotCutShortByEarlierReads` fails if the showing of a claim does not.
