# J5: A partition has no leader while nobody can rule out a lost entry

Status: fixed.

Two independent checks, by models, met this. All nodes reboot. One has lost the only copy of an entry, and another the last sector of its log. The partition had no leader until `vouch`, and then
needed `release-hold`. Meanwhile its tasks could not be read, and it kept the nodes from shortening their logs.

The replica waited for a copy that could never come. Now, once every voter has answered, it drops the entry and requires a hold by itself. The partition has a leader and
answers reads. `TestALostEntryThatNobodyCanRuleOutBringsTheHold` shows it. The simulator's operator no longer vouches in this case. It only ends the hold, and a run fails if no peer can have lost the entry.

The hold stays, and must: the same three logs result if the lost sector held that entry, synced and acknowledged. The journal had suggested asking the leader of
the entry's term, but no log records who led a term, and that leader is often the damaged node itself.

A replica still waits for `vouch` if the other possible holder has an empty or old disk, since the right disk may yet come back.
