# O606: `vouch` asks the standby

Status: fixed.

A model tester found it. With `--addr FIRST,STANDBY`, and a first cluster that needed a vouch, `vouch --accept-data-loss` said that no replica waits, and exited with 0. `release-hold` answered from the standby too.

**Cause.** [T210](T210-watch-does-not-follow-a-switch.md)'s fix ranked a standby above a node that is not ready. A first cluster that was wholly down had the same effect, and so had a moved cluster beside a successor that was down.

**Fix.** A cluster without the ledger is asked only if each address that is silent or unready is one of its own members'. Otherwise the command goes to that other address, and fails there if it is silent.

**Cost.** A list that names a standby's dead node by another address than the one that it advertises now fails at that address. Leave it out.

**Test.** `TestAStandbyDoesNotAnswerForAFirstClusterThatIsOutOfService` failed without the fix. `test/finds/operator/vouch_asks_the_standby.py` is right.
