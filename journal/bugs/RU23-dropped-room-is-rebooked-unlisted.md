# RU23: a room that a charge has dropped is rebooked, and stands unpaid and unlisted

Status: fixed.

A new test found it. A charge left out a room that the charge before it had paid for, and was listed. The listing ended when that room was cancelled, and did not return for the room that took its place.

**Cause.** The rule was right, but a booking that came did not have the charges that watch its lineage looked at again. A rebase, a person's KEPT and a corrected amount had the same gap, and left needless listings.

Test: `TestStoredListingsAreThoseThatTheRulesWorkOut`, seed 1729.
