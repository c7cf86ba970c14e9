package ledger

import (
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
)

// A decision is the one that stands for a key. The history has those that it replaced.
type decision struct {
	key  string
	at   offset
	size int // Of its key and value.
}

func (s *step) findDecision(key string) (int, bool) {
	return slices.BinarySearchFunc(s.decisions, key, func(d decision, key string) int { return strings.Compare(d.key, key) })
}

func (s *step) setDecision(d decision) {
	i, ok := s.findDecision(d.key)
	if !ok {
		s.decisions = slices.Insert(s.decisions, i, decision{})
	}
	s.decisionBytes += d.size - s.decisions[i].size
	s.decisions[i] = d
}

// takes reports whether the live attempt's decision for a key would come to stand, and returns
// the one that stands now. An attempt never replaces its own, so a late copy changes nothing.
func (s *step) takes(key string, revise bool) (bool, decision) {
	if i, ok := s.findDecision(key); ok {
		return revise && s.decisions[i].at < s.began, s.decisions[i]
	}
	return true, decision{}
}

// hasRoomFor counts a key that is given twice at both sizes, so it errs towards refusing.
func (s *step) hasRoomFor(decisions []*v1.Decision, revise bool) bool {
	n, size := len(s.decisions), s.decisionBytes
	for _, d := range decisions {
		if ok, old := s.takes(d.Key, revise); ok {
			n += count(old.at == 0)
			size += max(0, len(d.Key)+len(d.Value)-old.size)
		}
	}
	return n <= limits.MaxStepDecisions && size <= limits.MaxStepDecisionBytes
}

func (x *call) noRoom(field string, s *step) *v1.Result {
	return x.errorf(connect.CodeInvalidArgument, "%s would take %s/%s past its limit of %d decisions or %d bytes",
		field, x.key.Name, s.name, limits.MaxStepDecisions, limits.MaxStepDecisionBytes)
}

// journal returns the fact of the decision that stands afterwards.
func (x *call) journal(s *step, d *v1.Decision, revise bool) offset {
	if ok, old := s.takes(d.Key, revise); !ok {
		return old.at
	}
	f := fact{kind: factDecided, attempt: s.began, epoch: s.epoch, name: d.Key, payload: d.Value}
	x.record(&f, s, nil)
	return f.at
}

func (x *call) decide(r *v1.DecideRequest) *v1.Result {
	s := x.findStep(r.Attempt.Step)
	if !s.runs(r.Attempt.Epoch) {
		return x.fenced(s, r.Attempt.Step, r.Attempt.Epoch)
	}
	if !s.hasRoomFor([]*v1.Decision{r.Decision}, r.Revise) {
		return x.noRoom("decision", s)
	}
	at := x.journal(s, r.Decision, r.Revise)
	if !x.answer {
		return nil
	}
	result := &v1.Result{Response: &v1.Result_Decide{Decide: &v1.DecideResponse{}}}
	result.GetDecide().Decision = x.showDecision(at)
	return result
}
