package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// These turn decisions and claims into the API's messages, whose names and payloads share the history's memory.

func (t presenter) showDecision(at offset) *v1.Decision {
	var f fact
	t.readKind(at, factDecided, &f)
	return &v1.Decision{Key: f.name, Value: t.readPayload(at), Epoch: f.epoch}
}

func (t folder) brief(c *claim) ClaimView {
	return ClaimView{
		Token: c.tokenText(), Provider: c.provider, Step: c.stepName,
		State: v1.ClaimState(c.state), Watched: c.flags.has(flagWatched), SearchOnly: c.flags.has(flagFuture) || t.calledOff(c), WaitedMs: c.waitedMs,
		Pending: c.flags.has(flagPending), Unfounded: c.unfounded(), Disputed: c.flags.has(flagDisputed), Listed: c.listed(),
		ClaimedAtMs: t.bornMs + c.claimedMs, MovedAtMs: t.bornMs + c.movedMs, Unwanted: t.replacesInVain(c), CallFailed: c.failure != noFailure,
		Assumed: c.assumed(),
	}
}

func (t presenter) show(c *claim) *v1.Claim { return t.showWithChain(c, t.chainOf(c)) }

// showInAnswer is show for a claim that goes nowhere but into the command's answer.
func (x *call) showInAnswer(c *claim) *v1.Claim { return x.showIn(x.env.Room, c, x.chainOf(c)) }

func (t presenter) showWithChain(c *claim, chain []*v1.Amended) *v1.Claim {
	return t.showIn(nil, c, chain)
}

func (t presenter) showIn(room *wire.AnswerRoom, c *claim, chain []*v1.Amended) *v1.Claim {
	shown := t.showBareIn(room, c)
	shown.Request, shown.Receipt = t.payload(c.at), t.payload(c.receipt)
	shown.Amended = chain
	return shown
}

// showIfFitting leaves out the payloads of a claim that would pass a limit, unless that is 0. It reads none that it knows to be too large.
func (t presenter) showIfFitting(c *claim, limit int) *v1.Claim {
	if limit == 0 {
		return t.show(c)
	}
	least := t.payloadSize(c.at) + t.payloadSize(c.receipt)
	if base := t.graph.amendedBy(c.at); base != 0 {
		original := t.claimAt(t.graph.original(c.at))
		least += t.payloadSize(original.at) + max(t.payloadSize(original.receipt), t.payloadSize(t.claimAt(base).receipt))
	}
	if least <= limit {
		if shown := t.show(c); shown.SizeVT() <= limit {
			return shown
		}
	}
	return t.showList([]*claim{c}, 1, -1)[0]
}

// showBare leaves out the payloads.
func (t presenter) showBare(c *claim) *v1.Claim { return t.showBareIn(nil, c) }

func (t presenter) showBareIn(room *wire.AnswerRoom, c *claim) *v1.Claim {
	s := room.Shown(c.spanned)
	s.Intent.Kind, s.Intent.Subject = c.kind, c.subject
	if c.spanned {
		s.Intent.Span.From, s.Intent.Span.To = c.from, c.to
	}
	s.Token, s.Task, s.Step, s.Epoch = c.tokenText(), t.key.Name, c.stepName, c.epoch
	s.Fence, s.State, s.Provider, s.Budget, s.Amount = c.fence, v1.ClaimState(c.state), c.provider, c.budget, c.amount
	s.CommitSeq, s.CommitEpoch, s.ClaimedAtMs = c.commitSeq, c.commitEpoch, t.bornMs+c.claimedMs
	s.WorkerLagMs, s.SearchOnly, s.TraceId = c.workerLagMs, c.flags.has(flagFuture) || t.calledOff(c), c.trace.String()
	s.Pending, s.Unfounded, s.Ended = c.flags.has(flagPending), c.unfounded(), c.flags.has(flagEnded)
	s.TokenUnread = c.state == inDoubt && c.flags.has(flagUnread)
	s.NeverAssume = c.failure == unassumable
	s.NoCheck = c.state == inDoubt && c.flags.has(flagNoCheck)
	if c.assumed() {
		s.Assumed, s.AssumedBy = true, c.rare.assumedBy
	}
	s.Disputed, s.Grouped = c.flags.has(flagDisputed), c.origin == grantedInGroup
	s.Part = t.showPart(c)
	showStakes(s, c)
	t.showLooseEnds(s, c)
	switch {
	case c.needsToken:
		s.NeedsToken = new(true)
	case c.spelled:
		s.NeedsToken = new(false)
	}
	if n := t.graph.at(c.at); n.follows != 0 {
		var base fact
		t.readKind(n.follows, factGranted, &base)
		text := base.terms.token.Text()
		s.Follows = &v1.Follows{Token: string(text[:]), How: successionOf[n.how]}
	}
	return s
}

// showList shows at most limit claims, with payloads for as long as they fit in room.
func (t presenter) showList(claims []*claim, limit, room int) []*v1.Claim {
	return t.showWithin(claims[:min(len(claims), limit)], room, 0)
}

// showWithin also leaves payloads out once the call has made so many reads, unless that is 0.
func (t presenter) showWithin(claims []*claim, room, reads int) []*v1.Claim {
	list := slices.Grow([]*v1.Claim(nil), len(claims))
	for _, c := range claims {
		var shown *v1.Claim
		if t.env.chunks.HasRead(reads) {
			room = -1
		}
		if room >= 0 {
			shown = t.show(c)
			room -= len(shown.Request) + len(shown.Receipt)
			for _, base := range shown.Amended {
				room -= base.SizeVT()
			}
		}
		if room < 0 {
			shown = t.showBare(c)
			shown.PayloadsLeftOut = true
		}
		list = append(list, shown)
	}
	return list
}
