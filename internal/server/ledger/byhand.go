package ledger

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

// A person's finding means different things in different states: KEPT adopts a FOUND effect, stops a
// cancellation, or accepts a loose end. So it must not reach a state that its author never saw. It may
// name the version of the claim that it answers. One that does not is at least never applied twice.

// findingsRemembered bounds the reads of one finding. A claim's older manual findings are forgotten.
const findingsRemembered = 64

// versionOf changes with each fact about a claim. It leaves out those that log how long one has been in doubt.
// After a restore another fact may come to lie at the same offset, so the version also covers what the fact says.
func (t presenter) versionOf(c *claim) uint64 {
	if c.state == inDoubt {
		return uint64(c.at) + uint64(1+count(c.flags.has(flagPending))) // Inside its grant, so no fact has this offset.
	}
	if !c.entered { // Its version is as it was before the upgrade. Any later fact is hashed, so none can reuse it.
		return uint64(c.last)
	}
	var text codec
	for _, n := range []uint64{uint64(c.last), uint64(c.state), uint64(c.flags), uint64(c.ends), uint64(c.amount), uint64(c.movedMs)} {
		text.Word64(&n)
	}
	return xxhash.Sum64(text.Buf)>>12 | 1<<52 // JavaScript's numbers hold it exactly.
}

// comesTooLate reports whether a manual finding answers a state that is over.
func (x *call) comesTooLate(c *claim, finding *v1.Finding) bool {
	if !finding.Manual {
		return false
	}
	if finding.Version != 0 {
		return finding.Version != x.versionOf(c)
	}
	said := x.hashOf(finding)
	for at, n := c.byHand, 0; at != 0 && n < findingsRemembered; n++ {
		var f fact
		x.readKind(at, factMoved, &f)
		if f.said == said {
			return true
		}
		at = f.other
	}
	return false
}

// wasAcceptedByHand reports whether a person has said that an effect is right, since it was last unfounded.
func (t rulebook) wasAcceptedByHand(effect *claim) bool {
	for _, part := range slices.Backward(t.partsOf(effect)) {
		since := t.graph.at(part.at).unfoundedAt
		if since == 0 {
			continue
		}
		for at, n := part.byHand, 0; at > since && n < findingsRemembered; n++ {
			var word fact
			t.readKind(at, factMoved, &word)
			if word.cause == causeFinding+cause(v1.Outcome_OUTCOME_KEPT) && !word.status.unfounded() {
				return true
			}
			at = word.other
		}
		break
	}
	return false
}

// rememberFinding adds the fact that is recorded next to its claim's chain of manual findings.
func (x *call) rememberFinding(f *fact, c *claim, finding *v1.Finding) {
	if finding.Manual {
		f.said, f.other, f.status.byHand = x.hashOf(finding), c.byHand, x.history.End()
	}
}

// hashOf covers who states a finding, and all that it says. It is stored.
func (x *call) hashOf(finding *v1.Finding) uint64 {
	var c codec
	for _, text := range []string{x.actor, finding.Note, string(finding.Receipt), string(finding.Corrects)} {
		c.Text(&text)
	}
	for _, number := range []int64{int64(finding.Outcome), finding.GetAmount(), int64(count(finding.Amount != nil)), int64(count(finding.Pending))} {
		c.Int(&number)
	}
	return xxhash.Sum64(c.Buf)
}
