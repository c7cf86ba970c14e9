package audit_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"intentledger/internal/rigs/audit"
)

// op is a request in a small history. A list is a string: "AB" then "a" for A's compensation.
type op struct {
	kind              audit.What // Commit, Cancel, or Saw for a read
	token             string
	since, moment, at int64
	unknown, lands    bool
	list              string
}

// listModel is the sequential meaning of a task's list, for porcupine. A write of unknown
// outcome is given no end, so it may fall after every read.
var listModel = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		list, o := state.(string), input.(op)
		switch o.kind {
		case audit.Commit:
			return true, list + o.token
		case audit.Cancel:
			return strings.Contains(list, o.token), list + strings.ToLower(o.token)
		}
		return list == o.list, list
	},
}

// randomHistory plays requests against a correct list, then sometimes spoils the reads.
func randomHistory(r *rand.Rand) []op {
	var ops []op
	add := func(kind audit.What, token string, moment int64) op {
		o := op{kind: kind, token: token, since: moment - r.Int64N(12), moment: moment, at: moment + r.Int64N(12), lands: true}
		if kind != audit.Saw && r.IntN(4) == 0 {
			o.unknown, o.lands = true, r.IntN(2) == 0
		}
		ops = append(ops, o)
		return o
	}
	for _, token := range []string{"A", "B", "C", "D"}[:1+r.IntN(4)] {
		if commit := add(audit.Commit, token, 20+r.Int64N(40)); commit.lands && r.IntN(3) == 0 {
			add(audit.Cancel, token, commit.moment+1+r.Int64N(20))
		}
	}
	for range 1 + r.IntN(4) {
		add(audit.Saw, "", 20+r.Int64N(70))
	}
	slices.SortStableFunc(ops, func(a, b op) int { return cmp.Compare(a.moment, b.moment) })
	list := ""
	for i, o := range ops {
		switch {
		case o.kind == audit.Saw:
			ops[i].list = list
		case o.lands && o.kind == audit.Commit:
			list += o.token
		case o.lands:
			list += strings.ToLower(o.token)
		}
	}
	x, y := string(rune('A'+r.IntN(4))), string(rune('A'+r.IntN(4)))
	swap := r.IntN(4) == 0
	for i, o := range ops {
		switch {
		case o.kind != audit.Saw:
		case swap:
			ops[i].list = strings.NewReplacer(x, y, y, x).Replace(o.list)
		case r.IntN(4) == 0:
			ops[i].list = list[:r.IntN(len(list)+1)]
		case r.IntN(20) == 0:
			ops[i].list += string("ABCDabcd"[r.IntN(8)])
		}
	}
	return ops
}

func auditSaysLinearizable(ops []op) bool {
	a := audit.New(options())
	a.Open(0, 0)
	for _, o := range ops {
		if o.kind == audit.Commit {
			a.Record(0, audit.Event{What: audit.Booked, Token: audit.TokenOf(o.token), Booking: sum(o.token), Sum: sum(o.token)})
		}
	}
	for _, o := range ops {
		e := audit.Event{What: o.kind, Token: audit.TokenOf(o.token), Since: time.Duration(o.since), At: time.Duration(o.at), Epoch: 1}
		switch {
		case o.kind == audit.Saw:
			var list []audit.Entry
			for _, letter := range o.list {
				token := strings.ToUpper(string(letter))
				if token == string(letter) {
					list = append(list, audit.Entry{Token: audit.TokenOf(token), Epoch: 1, Sum: sum(token)})
				} else {
					list = append(list, audit.Entry{Token: audit.TokenOf(token), Compensation: true})
				}
			}
			a.Read(0, e.Since, e.At, list)
			continue
		case o.unknown:
			e.Outcome = audit.Unknown
		case o.kind == audit.Cancel:
			e.State = audit.Compensated
			a.Record(0, audit.Event{What: audit.Saw, Token: e.Token, State: audit.Committed, At: e.At})
		}
		if a.Record(0, e); o.kind == audit.Cancel {
			a.Record(0, audit.Event{What: audit.Undone, Booking: sum(o.token), At: e.Since})
		}
	}
	a.Close(0, nil)
	return a.Result().Violations[audit.NonlinearizableReads] == 0
}

func TestReadCheckAgreesWithPorcupine(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(5000) {
		ops := randomHistory(rand.New(rand.NewPCG(seed, 0)))
		var history []porcupine.Operation
		for _, o := range ops {
			if o.unknown {
				o.at = 1000
			}
			history = append(history, porcupine.Operation{Input: o, Call: o.since, Return: o.at})
		}
		want := porcupine.CheckOperations(listModel, history)
		if got := auditSaysLinearizable(ops); got != want {
			t.Fatalf("seed %d: linearizable by the audit %v, by porcupine %v: %+v", seed, got, want, ops)
		}
		verdicts[want]++
	}
	if verdicts[true] < 1000 || verdicts[false] < 1000 {
		t.Errorf("the histories are lopsided: %v", verdicts)
	}
}
