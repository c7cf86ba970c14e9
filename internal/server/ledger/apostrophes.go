package ledger

import (
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/wire"
)

// Normalize takes ´ for an apostrophe only inside a name, before a letter from a to z. Elsewhere it leaves
// the mark, and its results are stored, so they cannot change. A request's kind and subject therefore take on the spelling
// that its task already has for them.

// spellings returns a slot, and then the same with each other spelling of its kind and subject.
func spellings(s slot) (all []slot) {
	for _, kind := range append([]string{s.kind}, naming.OtherSpellings(s.kind)...) {
		for _, subject := range append([]string{s.subject}, naming.OtherSpellings(s.subject)...) {
			other := s
			other.kind, other.subject = kind, subject
			all = append(all, other)
		}
	}
	return all
}

func hasOtherSpellings(in *v1.Intent) bool {
	return naming.OtherSpellings(in.GetKind()) != nil || naming.OtherSpellings(in.GetSubject()) != nil
}

// respelled returns a command, or a copy of it whose intents are spelled as in the task.
func (t rulebook) respelled(cmd *wire.Command) *wire.Command {
	ambiguous := false
	eachIntent(cmd.Request(), func(in *v1.Intent) { ambiguous = ambiguous || hasOtherSpellings(in) })
	if !ambiguous {
		return cmd
	}
	cmd = cmd.CloneVT()
	earlier := namedSlots{}
	eachIntent(cmd.Request(), func(in *v1.Intent) {
		if hasOtherSpellings(in) {
			spelled := t.spellingInUse(slotOf(in).atAnyTime(), earlier)
			in.Kind, in.Subject = spelled.kind, spelled.subject
			earlier[spelled], earlier[slot{kind: spelled.kind}] = true, true
		}
	})
	return cmd
}

// namedSlots has those that a request has named so far, and each one's kind as a slot with nothing else.
type namedSlots map[slot]bool

// spellingInUse is the slot itself, unless only another spelling is known to the task or was in the same request.
// A new subject gets the spelling in use for its kind, since some rules look at all effects of a kind.
func (t rulebook) spellingInUse(s slot, earlier namedSlots) slot {
	for _, spelled := range spellings(s) {
		held := slices.ContainsFunc(t.holders(&spelled), func(c *claim) bool { return c.heldSlot().subject == spelled.subject })
		if held || earlier[spelled] {
			return spelled
		}
	}
	s.kind = t.kindInUse(s.kind, earlier)
	for _, spelled := range spellings(s) {
		if spelled.kind == s.kind && t.hasChanged(topicOf(&spelled)) {
			return spelled
		}
	}
	return s
}

// kindInUse prefers the spelling of what stands to that of what has gone.
func (t rulebook) kindInUse(kind string, earlier namedSlots) string {
	all := append([]string{kind}, naming.OtherSpellings(kind)...)
	for _, spelled := range all {
		if len(t.holders(new(slot{kind: spelled}.atAnyTime()))) > 0 || earlier[slot{kind: spelled}] {
			return spelled
		}
	}
	for _, spelled := range all {
		if t.hasChanged(topic{topicOf(&slot{kind: spelled}).kind, allSubjects}) {
			return spelled
		}
	}
	return kind
}

func (t rulebook) hasChanged(about topic) bool {
	return t.changeLog != nil && len(t.changeLog.byTopic[about]) > 0
}

// eachIntent visits the intents of a request that writes, and nil for some that it leaves out.
func eachIntent(request any, visit func(*v1.Intent)) {
	var needs []*v1.Need
	var requires []*v1.Intent
	switch r := request.(type) {
	case *v1.ClaimRequest:
		visit(r.GetIntent())
		if needs = r.GetNeeds(); len(r.GetAfter()) > 0 {
			needs = slices.Concat(needs, r.After)
		}
		for _, planned := range r.GetDry().GetBeside() {
			visit(planned.Intent)
		}
	case *v1.ClaimAllRequest:
		for _, member := range r.Claims {
			eachIntent(member, visit)
		}
	case interface{ GetCalls() []*v1.TurnCall }:
		for _, call := range r.GetCalls() {
			eachIntent(call.Claim, visit)
		}
	case *v1.ImportRequest:
		visit(r.Intent)
		needs = r.Needs
	case *v1.ResolveRequest:
		needs = r.Rebase.GetNeeds()
	case *v1.CommitRequest:
		requires = r.Requires
	case *v1.BeginRequest:
		eachIntent(r.Claim, visit)
		eachIntent(r.Compare, visit)
		requires = r.Requires
	case *v1.FinishRequest:
		requires = r.Requires
		for _, call := range r.Calls {
			visit(call.Intent)
		}
	}
	for _, need := range needs {
		visit(need.Intent)
	}
	for _, intent := range requires {
		visit(intent)
	}
}
