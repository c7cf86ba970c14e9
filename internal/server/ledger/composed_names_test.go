package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

const composed, decomposed = "caf\u00e9", "cafe\u0301"

func taskNamed(t *testing.T, name string, level uint32) (r *replica, begin func(step string) *v1.Error) {
	r = newReplica(t, nil)
	r.env.Level, r.Task = level, ledger.New(r.env, ledger.Key{Namespace: key.Namespace, Name: name})
	return r, func(step string) *v1.Error {
		return r.run(&v1.BeginRequest{Task: name, Step: step, AttemptId: step + " again", Takeover: true}).GetError()
	}
}

func TestANewNameMustBeInNFC(t *testing.T) {
	r, begin := taskNamed(t, decomposed, wire.StatedLevel)
	for _, err := range []*v1.Error{begin("pay"), r.run(&v1.SetTaskRequest{Task: decomposed}).GetError()} {
		if !strings.Contains(err.GetMessage(), `task "cafe\u0301" is not in Unicode's form NFC`) || !r.Empty() {
			t.Errorf("the task is answered %v", err)
		}
	}
	_, begin = taskNamed(t, composed, wire.StatedLevel)
	for range 2 {
		if err := begin(decomposed); !strings.Contains(err.GetMessage(), `step "cafe\u0301"`) {
			t.Errorf("the step is answered %v", err)
		}
		if err := begin(composed); err != nil {
			t.Error(err)
		}
	}
}

func TestAStoredOrImportedNameGoesOn(t *testing.T) {
	for _, name := range []string{composed, decomposed} {
		stored, beginStored := taskNamed(t, name, wire.StatedLevel-1)
		if err := beginStored("book"); err != nil {
			t.Fatal(err)
		}
		stored.env.Level = wire.StatedLevel
		imported, beginImported := taskNamed(t, name, wire.StatedLevel)
		imported.must(&v1.ImportRequest{Task: name, Step: decomposed, Intent: &v1.Intent{Kind: "room"}, Provider: "p"})
		for i, err := range []*v1.Error{beginStored(decomposed), beginImported(decomposed), imported.run(&v1.SetTaskRequest{Task: name}).GetError()} {
			if err != nil {
				t.Errorf("request %d of %+q: %v", i, name, err)
			}
		}
	}
}

func TestARefundsKeyIsOneInBothForms(t *testing.T) {
	s := newScript(newReplica(t, nil))
	var answer string
	for _, line := range []string{
		"begin pay a", "claim pay/1 P payment for=charge cur=usd amount=300", "commit pay/1 P",
		"claim pay/1 F payment for=refund amount=20 key=" + decomposed, "commit pay/1 F finish",
		"begin chat a", "claim chat/1 G payment for=refund amount=20 key=" + composed,
	} {
		answer = s.line(strings.Fields(line))
	}
	if !strings.HasPrefix(answer, "exists [F ") {
		t.Errorf("the second refund is %s", answer)
	}
}

func TestAReportedOrRemadeRefundIsOneInBothForms(t *testing.T) {
	refund := func(name, key string) []string {
		return []string{"begin " + name + " a", "claim " + name + "/1 " + name + " payment for=refund amount=20 key=" + key, "commit " + name + "/1 " + name + " finish"}
	}
	reported := func(key string) []string { return []string{"report P CONFIRMED for=refund amount=20 key=" + key} }
	for name, lines := range map[string]func(first, second string) []string{
		"reported twice":      func(first, second string) []string { return slices.Concat(reported(first), reported(second)) },
		"made, then reported": func(first, second string) []string { return slices.Concat(refund("F", first), reported(second)) },
		"made again after it failed": func(first, second string) []string {
			return slices.Concat(refund("F", first), []string{"report F ENDED"}, refund("G", second))
		},
	} {
		end := func(first, second string) string {
			s := newScript(newReplica(t, nil))
			for _, line := range slices.Concat([]string{"begin pay a", "claim pay/1 P payment for=charge cur=usd amount=300", "commit pay/1 P finish"}, lines(first, second)) {
				s.line(strings.Fields(line))
			}
			return strings.ReplaceAll(s.line([]string{"standing"})+s.line([]string{"listed"}), decomposed, composed)
		}
		if got, want := end(decomposed, composed), end(composed, composed); got != want {
			t.Errorf("%s: the task ends as\n%s\nand with one form as\n%s", name, got, want)
		}
	}
}

func TestAReservedNameSaysWhatToSend(t *testing.T) {
	reserve := ledger.ReserveComposedName(ledger.Key{Namespace: key.Namespace, Name: decomposed})
	r, begin := taskNamed(t, composed, wire.StatedLevel)
	r.Apply(reserve, r.nowMs, true)
	if err := begin("pay"); err.GetRefusal().GetReason() != v1.Reason_REASON_CLOSED || !strings.Contains(err.Message, `on record as "cafe\u0301"`) {
		t.Errorf("the reserved name is answered %v", err)
	}
}

func TestATwinThatCameFirstIsStoppedOrListed(t *testing.T) {
	reserve := ledger.ReserveComposedName(ledger.Key{Namespace: key.Namespace, Name: decomposed})
	pay := &v1.ClaimRequest{Attempt: &v1.Attempt{Task: composed, Step: "pay", Epoch: 1}, ClaimId: "1", Intent: &v1.Intent{Kind: "payout"}, Provider: "p"}
	r, begin := taskNamed(t, composed, wire.StatedLevel)
	begin("pay")
	if r.Apply(reserve, r.nowMs, true); r.run(pay.CloneVT()).GetError().GetRefusal().GetReason() != v1.Reason_REASON_FENCED || begin("mail") == nil {
		t.Error("a twin that has made no call goes on")
	}

	r, begin = taskNamed(t, composed, wire.StatedLevel)
	begin("pay")
	token := r.must(pay.CloneVT()).GetClaim().Claim.Token
	r.Apply(reserve, r.nowMs, true)
	r.must(&v1.CommitRequest{Attempt: pay.Attempt, Token: token, Finish: true})
	open := r.must(&v1.GetTaskRequest{Task: composed}).GetGetTask().Open
	if len(open) != 1 || !slices.Equal(open[0].LooseEnds, []v1.LooseEnd{v1.LooseEnd_LOOSE_END_TWIN}) {
		t.Errorf("a twin that has paid lists %v", open)
	}
	if r.Apply(reserve, r.nowMs, true).Changed || begin("mail") != nil {
		t.Error("it is listed again, or closed")
	}
	kept := settlement(token, v1.Outcome_OUTCOME_KEPT)
	kept.Finding.Manual = true
	if r.must(kept); len(r.must(&v1.GetTaskRequest{Task: composed}).GetGetTask().Open) > 0 {
		t.Error("a person cannot settle it")
	}
}

// The nodes hear of a rise at different moments, so a sweep may reach a leader that is still below it.
func TestAReservationBelowItsLevelIsNotToldDone(t *testing.T) {
	r, _ := taskNamed(t, composed, wire.StatedLevel-1)
	outcome := r.Apply(ledger.ReserveComposedName(ledger.Key{Namespace: key.Namespace, Name: decomposed}), r.nowMs, true)
	if outcome.Changed || outcome.Result.GetError().GetCode() != uint32(connect.CodeUnavailable) {
		t.Errorf("it is answered %v", outcome.Result)
	}
}
