package ledger

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// Read answers a prepared GetTask, GetStanding or ListEffects. The result is as an Outcome's.
func (t *Task) Read(op *v1.Op) *v1.Result {
	t.enter()
	defer t.leave()
	if t.tomb != nil {
		return t.refuseRead()
	}
	if op.GetGetStanding() != nil {
		t.archivist().recoverWrittenOff()
	}
	request := op.Message()
	read := OperationOf(request).read
	if read == nil {
		panic(fmt.Sprintf("ledger: %T is not a read of a task", request))
	}
	return read(t.presenter(), request)
}

// Claim returns the claim as a chore shows it, or nil if the token is unknown.
func (t *Task) Claim(token string) *v1.Claim {
	t.enter()
	defer t.leave()
	if c := t.findClaimByText(token); c != nil {
		return t.rulebook().showForChore(c)
	}
	return nil
}

// Watched reports whether a claim is VOID on the word of ABSENT, and still to be rechecked.
func (t *Task) Watched(token string) bool {
	t.enter()
	defer t.leave()
	c := t.findClaimByText(token)
	return c != nil && c.state == void && c.flags.has(flagWatched)
}

// ClaimWithVersion is Claim for a person, who may answer it with a finding.
func (t *Task) ClaimWithVersion(token string) *v1.Claim {
	t.enter()
	defer t.leave()
	c := t.findClaimByText(token)
	if c == nil {
		return nil
	}
	shown := t.presenter().show(c)
	t.presenter().showForPerson(shown, c)
	return shown
}

// ClaimMovedFrom reports whether a fact at or past an offset has moved the claim.
func (t *Task) ClaimMovedFrom(token string, from uint64) bool {
	t.enter()
	defer t.leave()
	c := t.findClaimByText(token)
	return c == nil || c.last >= offset(from)
}

// ActiveClaim is Claim without the payloads, for one that makes the task Live. It reads nothing.
func (t *Task) ActiveClaim(token string) *v1.Claim {
	t.enter()
	defer t.leave()
	c := t.findClaimByText(token)
	shown := t.presenter().showBare(c)
	t.presenter().showForPerson(shown, c)
	return shown
}

func (t presenter) getTask(*v1.GetTaskRequest) *v1.Result {
	r := &v1.GetTaskResponse{SettingsVersion: t.settingsVersion}
	for _, b := range t.budgets {
		if !b.Hidden {
			r.Budgets = append(r.Budgets, &v1.Budget{Name: b.Name, Limit: b.Amount, Reserved: b.Reserved.Shown(), Spent: b.Spent.Shown(), Currency: b.Currency})
		}
	}
	t.showDeadline(r)
	open := take(t.activeClaims(anyListed, oldestFirst), limits.MaxListedClaims)
	r.Open = t.showWithin(open, limits.MaxListedPayloadBytes, t.env.tuning().OpenClaimReads)
	for i, c := range r.Open {
		t.showForPerson(c, open[i])
		c.Why, c.Remedy = ExplainLooseEnds(c)
	}
	return &v1.Result{Response: &v1.Result_GetTask{GetTask: r}}
}

func (t presenter) listEffects(r *v1.ListEffectsRequest) *v1.Result {
	page := &v1.ListEffectsResponse{}
	seq, room := r.AfterSeq, limits.MaxPageBytes
	for _, at := range t.effectsAfter(seq, int(r.Limit)) {
		then := t.claimAsOf(at)
		effect := t.showEffect(seq+1, then)
		t.dropClaim(then)
		room -= effect.SizeVT()
		if room < 0 && len(page.Effects) > 0 {
			break
		}
		page.Effects = append(page.Effects, effect)
		seq++
		if t.env.chunks.HasRead(t.env.tuning().PageReads) {
			break
		}
	}
	page.More = seq < t.lastEffect
	return &v1.Result{Response: &v1.Result_ListEffects{ListEffects: page}}
}

// showEffect lets a retry tell the call that made an effect which has since been amended. Claim
// cannot, because it compares a call with the amendment.
func (t presenter) showEffect(seq uint64, then *claim) *v1.Effect {
	shown := &v1.Effect{Seq: seq, Claim: t.showWithChain(then, t.chainWith(then, t.whenAmended, limits.MaxPayloadBytes))}
	var granted fact
	t.readKind(then.at, factGranted, &granted)
	if granted.status.amount != then.amount && t.claimAt(then.at).state == amended {
		shown.ClaimedAmount = new(granted.status.amount)
	}
	return shown
}

// Digest is equal on replicas that applied the same commands, whenever they saved. It covers
// the whole history, which it reads, and the state that was folded from it.
func (t *Task) Digest() uint64 {
	t.enter()
	defer t.leave()
	d := xxhash.New()
	for at := offset(0); at < t.history.End(); {
		data := t.bytesAt(at)
		_, _ = d.Write(data)
		at += offset(len(data))
	}
	var c codec
	t.codeWholeState(&c)
	if t.tomb != nil {
		t.archivist().codeTombstone(&c)
	}
	_, _ = d.Write(c.Buf)
	return d.Sum64()
}
