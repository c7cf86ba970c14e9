# VC1: all upkeep at once stalls a large store

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. New work falls from 6,000 effects a second to 14, and has not recovered after 16 minutes. Erasure does not end. A killed node takes 181 s to be whole. Of 84 unexpected answers only ten were printed, and no reads were checked afterwards.

**Trigger.** 20 million tasks on nodes of 1 GiB and shared cores, with retention, erasure, a backup and a rebuild at once.

**The reviewer's view.** Bug, not traced: repeat it with profiles, and give all jobs one budget.

It has no failing test yet.
