# VE6: a late copy of a request counts as new

Status: open. No fix has been tried.

A model reviewer found it by reading the manual and the journal of 0.7.0. "A repeat changes nothing that is stored" has exceptions. A late copy of a refused claim is granted, and a late `Begin` starts an attempt of a reopened step.

**Trigger.** Delayed copies of requests.

**The reviewer's view.** Bug: remember refused claims' and old attempts' ids.

It has no failing test yet.
