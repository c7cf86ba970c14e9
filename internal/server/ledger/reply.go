package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func (x *call) errorf(code connect.Code, format string, args ...any) *v1.Result {
	if !x.answer {
		return nil
	}
	return wire.Errorf(code, format, args...)
}

func (x *call) refuse(reason v1.Reason, inTheWay []*claim, format string, args ...any) *v1.Result {
	if !x.answer {
		return nil
	}
	x.rememberPayloads(inTheWay)
	return wire.Failed(&v1.Error{
		Code:    uint32(connect.CodeFailedPrecondition),
		Message: strings.TrimPrefix(reason.String(), "REASON_") + ": " + fmt.Sprintf(format, args...),
		Refusal: &v1.Refusal{Reason: reason, Claims: x.showList(inTheWay, MaxRefusalClaims, MaxRefusalPayloadBytes)},
	})
}

// rememberPayloads keeps those that a refusal will show.
func (t *Task) rememberPayloads(claims []*claim) {
	room := MaxRefusalPayloadBytes
	for i := 0; i < min(len(claims), MaxRefusalClaims) && room >= 0; i++ {
		room -= t.rememberPayload(claims[i].at) + t.rememberPayload(claims[i].receipt)
	}
}

// fenced refuses an epoch that is not live. s is nil if the step has never begun.
func (x *call) fenced(s *step, name string, epoch uint64) *v1.Result {
	why := "was released, or its lease ran out"
	switch {
	case x.closure != nil:
		why = "cannot act, because the task is closed"
	case epoch != 0 && epoch <= x.env.Floor:
		why = "is from before the ledger was restored"
	case !s.issued(epoch):
		why = "was never issued"
	case epoch < s.epoch:
		why = fmt.Sprintf("was superseded by epoch %d", s.epoch)
	case s.done():
		why = "has finished the step"
	}
	return x.refuse(v1.Reason_REASON_FENCED, nil, "epoch %d of %s/%s %s", epoch, x.key.Name, name, why)
}

func (x *call) unknownToken(token string) *v1.Result {
	if x.tomb != nil {
		return x.errorf(connect.CodeNotFound, "token %s is not known: %s was closed, and only a tombstone is left", token, x.key.Name)
	}
	return x.errorf(connect.CodeNotFound, "token %s is not that of a claim of %s", token, x.key.Name)
}

// String is a clause for a refusal's message.
func (c *claim) String() string {
	return fmt.Sprintf("claim %s (%s; step %s, epoch %d) is %v", c.tokenText(), c.what(), c.stepName, c.epoch, c.state)
}

// what is the claim's intent in words.
func (c *claim) what() string {
	what := c.kind
	if c.subject != "" {
		what += " for " + c.subject
	}
	if c.spanned {
		what += fmt.Sprintf(" from %d to %d", c.from, c.to)
	}
	return what
}

func (x *call) beginResult(s *step) *v1.Result {
	if !x.answer {
		return nil
	}
	a := new(answer[v1.Result_Begin, v1.BeginResponse, v1.Attempt])
	r := &a.response
	a.result.Response, a.kind.Begin = &a.kind, r
	r.Done, r.Result = s.done(), x.payload(s.result)
	if !r.Done {
		r.Attempt = &a.part
		a.part.Task, a.part.Step, a.part.Epoch = x.key.Name, s.name, s.epoch
	}
	decisions := slices.Clone(s.decisions)
	slices.SortFunc(decisions, func(a, b decision) int { return cmp.Compare(a.at, b.at) })
	for _, d := range decisions {
		r.Decisions = append(r.Decisions, x.showDecision(d.at))
	}
	var inherited []*claim
	for i := 0; i < len(s.claims) && s.claims[i].at < s.began && len(inherited) < MaxListedClaims; i++ {
		if e := &s.claims[i]; e.state.holds() {
			inherited = append(inherited, x.claimOf(e))
		}
	}
	r.Inherited = x.showList(inherited, MaxListedClaims, MaxListedPayloadBytes)
	return &a.result
}

func (t *Task) showDecision(at offset) *v1.Decision {
	var f fact
	t.readKind(at, factDecided, &f)
	return &v1.Decision{Key: f.name, Value: f.payload, Epoch: f.epoch}
}

func (t *Task) brief(c *claim) ClaimView {
	return ClaimView{
		Token: c.tokenText(), Provider: c.provider, Step: c.stepName,
		State: v1.ClaimState(c.state), Watched: c.flags.has(flagWatched), SearchOnly: c.flags.has(flagFuture), WaitedMs: c.waitedMs,
		Pending: c.flags.has(flagPending), Unfounded: c.flags.has(flagUnfounded), Disputed: c.flags.has(flagDisputed),
		ClaimedAtMs: t.bornMs + c.claimedMs, MovedAtMs: t.bornMs + c.movedMs,
	}
}

func (t *Task) show(c *claim) *v1.Claim { return t.showWhole(new(shownClaim), c) }

func (t *Task) showWhole(s *shownClaim, c *claim) *v1.Claim {
	shown := t.showIn(s, c)
	shown.Request, shown.Receipt = t.payload(c.at), t.payload(c.receipt)
	shown.Amended = t.chainOf(c)
	return shown
}

// An answer is the parts of a v1.Result, in one allocation.
type answer[Kind, Response, Part any] struct {
	result   v1.Result
	kind     Kind
	response Response
	part     Part
}

// showBare leaves out the payloads.
func (t *Task) showBare(c *claim) *v1.Claim {
	return t.showIn(new(shownClaim), c)
}

// A shownClaim is the parts of a v1.Claim, in one allocation.
type shownClaim struct {
	claim  v1.Claim
	intent v1.Intent
}

func (t *Task) showIn(s *shownClaim, c *claim) *v1.Claim {
	s.intent.Kind, s.intent.Subject = c.kind, c.subject
	if c.spanned {
		s.intent.Span = &v1.Span{From: c.from, To: c.to}
	}
	s.claim = v1.Claim{
		Token: c.tokenText(), Task: t.key.Name, Step: c.stepName, Epoch: c.epoch, Intent: &s.intent,
		Fence: c.fence, State: v1.ClaimState(c.state), Provider: c.provider, Budget: c.budget, Amount: c.amount,
		CommitSeq: c.commitSeq, CommitEpoch: c.commitEpoch, ClaimedAtMs: t.bornMs + c.claimedMs,
		WorkerLagMs: c.workerLagMs, SearchOnly: c.flags.has(flagFuture),
		Pending: c.flags.has(flagPending), Unfounded: c.flags.has(flagUnfounded), Ended: c.flags.has(flagEnded),
		Disputed: c.flags.has(flagDisputed), Grouped: c.flags.has(flagGrouped), TraceId: c.trace.String(),
	}
	if n := t.graph.at(c.at); n.follows != 0 {
		var base fact
		t.readKind(n.follows, factGranted, &base)
		text := base.terms.token.text()
		s.claim.Follows = &v1.Follows{Token: string(text[:]), How: successionOf[n.how]}
	}
	return &s.claim
}

// showList shows at most limit claims, with payloads for as long as they fit in room.
func (t *Task) showList(claims []*claim, limit, room int) []*v1.Claim {
	return t.showWithin(claims[:min(len(claims), limit)], room, 0)
}

// showWithin also leaves payloads out once the call has made so many reads, unless that is 0.
func (t *Task) showWithin(claims []*claim, room, reads int) []*v1.Claim {
	var list []*v1.Claim
	for _, c := range claims {
		var shown *v1.Claim
		if t.history.hasRead(reads) {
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
		}
		list = append(list, shown)
	}
	return list
}
