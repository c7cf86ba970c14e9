package ledger

import "intentledger/internal/server/ledger/limits"

// addCorrections adds the needed effects whose amounts a provider or a person has corrected since the view. Otherwise a
// yes to a room of 300 would pay the 900 that a webhook has made of it. Within one attempt, priced_on sees to that.
func (o *objection) addCorrections(t rulebook, s *step, bases []*claim) {
	if o.view.position >= s.began {
		return
	}
	for _, c := range bases {
		if at := t.correctionSince(o.view.position, c); at != 0 && !o.view.has(at) && len(o.claims) < limits.MaxRefusalClaims {
			o.claims, o.shown = append(o.claims, c), append(o.shown, at)
		}
	}
}

// correctionSince returns the latest fact after a position that gave a committed effect another amount, or 0.
func (t rulebook) correctionSince(position offset, c *claim) offset {
	if c.last <= position {
		return 0
	}
	commit := t.effectsAfter(c.commitSeq-1, 1)[0]
	if c.last == commit {
		return 0
	}
	for seq := t.lastEffect; seq > c.commitSeq; seq-- {
		t.env.visits++
		var f fact
		if t.read(t.effectsAfter(seq-1, 1)[0], &f); f.at <= position {
			break
		} else if f.claim == c.at && f.status.state == committed {
			return f.at
		}
	}
	return 0
}
