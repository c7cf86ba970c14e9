# RT2: a retry forgets its second decline

Status: fixed.

The exhaustive check found it at four calls. A step was declined a van, booked a room, was declined the van again, and replaced the room. Its retry was STALE at the second van, and the next attempt booked and cancelled the first room again.

**Cause.** The first van was tried anew, and a new call makes the book forget the later ones of its slot. Likewise, of two equal refused calls, the first could take the second's entry.

**Fix.** A decline is given again if a later one in its slot will have to be. A refused call takes the first entry that matches.

**Test.** RT2 in `declined_changes.txt`, and the exhaustive check at four calls.
