# VB5: an ACCOUNTED event shows its claim as at its commit

Status: open. No fix has been tried.

A model reviewer found it by reading. `review.proto` says that an event shows its claim as it was afterwards.

It has no failing test yet.
