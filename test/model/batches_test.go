package model

import (
	"maps"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// Groups and turns are predicted by really making their calls, on a fork of the record.

func (m *record) claimAll(r *v1.ClaimAllRequest) answer {
	for _, member := range r.Claims {
		trial := m.fork()
		trial.clock++
		p := &plea{ClaimRequest: member, group: []*v1.ClaimRequest{member}}
		s := trial.steps[member.Attempt.Step]
		counts := maps.Clone(s.counts)
		goesFirst := s.live != nil && trial.repeatedBy(&plea{ClaimRequest: member, by: s.live}) != nil
		for _, other := range filter(r.Claims, func(o *v1.ClaimRequest) bool { return o != member }) {
			isNew := m.filling(other.Intent) == nil && (s.live == nil || trial.repeatedBy(&plea{ClaimRequest: other, by: s.live}) == nil)
			if isNew {
				p.beside += other.Amount
			}
			if m.filling(other.Intent) == nil {
				p.needsItsGroup = p.needsItsGroup || slices.ContainsFunc(member.Needs, func(n *v1.Need) bool { return n.Intent != nil && overlap(n.Intent, other.Intent) })
			}
			if isNew || goesFirst || !trial.handsOver(other, r.Claims) {
				p.group = append(p.group, other)
			}
		}
		for _, n := range m.differedFrom(filter(r.Claims, func(o *v1.ClaimRequest) bool { return o != member })) {
			s.live.accounted[trial.claims[n]], s.live.atOdds[trial.claims[n]] = false, true
		}
		s.counts = counts // The caller has not seen what the others are handed.
		if reply := trial.claim(p); reply.refused() {
			m.saw("a group was refused")
			reply.logged = m.refuseGroup(refusedGroup{*p, reply})
			return reply
		}
	}
	if slices.ContainsFunc(r.Claims, m.running(r.Claims[0].Attempt).hasRefused) {
		return m.refuse("CONFLICT", "a late copy of a group")
	}
	m.saw("a group was granted")
	return m.grantGroup(r.Claims)
}

// differedFrom returns the effects, by number, that strict claims are handed and differ from. No other claim of their group accounts for those.
func (m *record) differedFrom(members []*v1.ClaimRequest) (effects []int) {
	for _, member := range filter(members, func(r *v1.ClaimRequest) bool {
		return r.Strict && r.IfDiffers == clientDecides && m.filling(r.Intent) != nil
	}) {
		trial, p := m.fork(), &plea{ClaimRequest: member, group: members}
		if reply := trial.claim(p); strings.HasSuffix(reply.text, "differs true") && slices.Contains(trial.owed(p.by), reply.effect) {
			effects = append(effects, reply.effect.n)
		}
	}
	return effects
}

// handsOver makes a claim of a group whose slot is filled. One that is refused leaves no trace, since it may come later.
func (m *record) handsOver(member *v1.ClaimRequest, group []*v1.ClaimRequest) bool {
	if m.fork().claim(&plea{ClaimRequest: member, group: group}).refused() {
		return false
	}
	return !m.claim(&plea{ClaimRequest: member, group: group}).refused()
}

// A refusedGroup leaves nothing but what the refusal of one member does.
type refusedGroup struct {
	member plea
	reply  answer
}

func (m *record) refuseGroup(group refusedGroup) refusedGroup {
	p := group.member
	if p.by = m.running(p.Attempt); p.by != nil {
		m.noteRefusal(&p, group.reply)
	}
	for _, n := range p.heldTo {
		p.by.atOdds[m.claims[n]] = true
	}
	return group
}

type grantedGroup []*v1.ClaimRequest

func (m *record) grantGroup(group grantedGroup) answer {
	texts := make([]string, len(group))
	s := m.steps[group[0].Attempt.Step]
	before, after := s.counts, maps.Clone(s.counts)
	repeats := func(p *plea) bool { return m.repeatedBy(p) != nil }
	isFilled := func(p *plea) bool { return m.filling(p.Intent) != nil }
	for _, goesNow := range []func(*plea) bool{repeats, isFilled, func(*plea) bool { return true }} {
		for i, member := range group {
			p := &plea{ClaimRequest: member, group: group, by: m.running(member.Attempt)}
			if texts[i] == "" && goesNow(p) {
				s.counts = maps.Clone(before) // The caller has not seen what the others are handed.
				texts[i] = m.claim(p).text
				for c, counts := range s.counts {
					after[c] = counts || after[c]
				}
			}
		}
	}
	s.counts = after
	return say("group %q", texts)
}

// groupMeets reports whether a claim of the same group is for exactly the effect's slot.
func (p *plea) groupMeets(c *claim) bool {
	return slices.ContainsFunc(p.group, func(member *v1.ClaimRequest) bool { return member.Intent.EqualVT(c.intent()) })
}

func (m *record) checkTurn(r *v1.CheckTurnRequest) answer {
	a := m.running(r.Attempt)
	if a == nil {
		return m.refuse("FENCED", "a late turn")
	}
	v := m.viewOf(a, r.Seen)
	if refusal := m.checkFooting(a, v, nil); refusal.refused() {
		return refusal
	}
	trial := m.fork()
	trial.triesTurn = true
	passes := true
	var replies []answer
	for _, call := range m.repeatsFirst(a, r.Calls) {
		reply := trial.makeCall(r, call)
		if reply.text == "UNRESOLVED" {
			return m.refuse("UNRESOLVED", "a call of a turn")
		}
		passes = passes && !reply.refused() && !strings.HasSuffix(reply.text, "differs true")
		replies = append(replies, reply)
	}
	reply := say("passes %v", passes && !mayUseOldPrice(replies, v))
	reply.logged = judgedTurn{}
	reply.view = &v
	m.saw("a turn " + reply.text)
	return reply
}

// mayUseOldPrice reports whether a turn repeats a booking as it was before an amendment, and has a new claim for that with another amount than what stands.
func mayUseOldPrice(turn []answer, v view) bool {
	isRepeatedAsItWas := func(b *claim) bool {
		return !v.shown[b.n] && slices.ContainsFunc(turn, func(r answer) bool {
			return r.effect == b && r.part != nil && (r.part.amount != b.amount || !r.part.intent().EqualVT(b.intent()))
		})
	}
	return slices.ContainsFunc(turn, func(r answer) bool {
		if !strings.HasPrefix(r.text, "granted") {
			return false
		}
		var price int64
		for _, b := range r.effect.bases {
			price += b.amount
		}
		return r.effect.asked.Needs != nil && r.effect.amount != price && slices.ContainsFunc(r.effect.bases, isRepeatedAsItWas)
	})
}

// A judgedTurn stands in the log for a turn that was only checked, which leaves nothing.
type judgedTurn struct{}

// repeatsFirst puts a turn's calls in the order in which they go.
func (m *record) repeatsFirst(a *attempt, calls []*v1.TurnCall) []*v1.TurnCall {
	var repeats, rest []*v1.TurnCall
	afterCancel := false
	for _, call := range calls {
		afterCancel = afterCancel || call.Cancel != ""
		if !afterCancel && call.Claim.Follows.GetHow() != amend && m.isRepeat(&plea{ClaimRequest: call.Claim, by: a}) {
			repeats = append(repeats, call)
		} else {
			rest = append(rest, call)
		}
	}
	return append(repeats, rest...)
}

func (m *record) isRepeat(p *plea) bool {
	if p.Follows != nil {
		p.base, p.how = m.byToken(p.Follows.Token), p.Follows.How
		return m.repeatedBy(p) != nil
	}
	madeIt := func(c *claim) bool { return slices.Contains(m.unrepeated(p.by), m.partMadeBy(p, c)) }
	return m.repeatedBy(p) != nil || slices.ContainsFunc(m.filling(p.Intent), madeIt)
}

// makeCall makes one call of a turn, at a provider that does all that it is asked.
func (m *record) makeCall(turn *v1.CheckTurnRequest, call *v1.TurnCall) answer {
	var request any = &v1.ResolveRequest{Attempt: turn.Attempt, Token: call.Cancel, Resolution: v1.Resolution_RESOLUTION_CANCEL, Seen: turn.Seen}
	if call.Claim != nil {
		request = call.Claim
	}
	clear(m.running(turn.Attempt).seq) // A turn has no place among the attempt's requests.
	underWay := m.where(func(c *claim) bool { return c.in(cancelling) })
	finishCancels := func() {
		for _, c := range m.where(func(c *claim) bool { return c.in(cancelling) && !slices.Contains(underWay, c) }) {
			m.predict(&wire.Settlement{Finding: &v1.Finding{Token: m.token(c), Outcome: cancelled}})
		}
	}
	reply := m.predict(request)
	if reply.text == "UNRESOLVED" {
		finishCancels()
		reply = m.predict(request)
	}
	if strings.HasPrefix(reply.text, "granted") {
		m.predict(&v1.CommitRequest{Attempt: turn.Attempt, Token: m.token(reply.effect)})
		finishCancels()
	}
	return reply
}
