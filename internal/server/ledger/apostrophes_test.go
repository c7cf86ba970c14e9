package ledger_test

import (
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func TestAnAcuteAccentAndAnApostropheNameOneSlot(t *testing.T) {
	t.Parallel()
	for _, plain := range []string{"O'Brien", "'t Hooft", "Dell' Orso", "Niccolo'", "Мар'яна", "Ivan 'Ян", "D'Arcy O' Neill"} {
		acute := strings.ReplaceAll(plain, "'", "´")
		for first, second := range map[string]string{plain: acute, acute: plain} {
			for _, tuning := range []*ledger.Tuning{nil, eager} {
				r := newReplica(t, tuning)
				claim := func(a *v1.Attempt, kind, subject string) *v1.ClaimRequest {
					return &v1.ClaimRequest{Attempt: a, ClaimId: kind + subject, Provider: "p", Intent: &v1.Intent{Kind: kind, Subject: subject}}
				}
				a := r.begin("first", "a").Attempt
				token := r.must(claim(a, "room", first)).GetClaim().Claim.Token
				r.must(&v1.CommitRequest{Attempt: a, Token: token, Finish: true})
				r.reopen()

				b, room := r.begin("second", "a").Attempt, claim(nil, "room", second).Intent
				if got := r.must(claim(b, "room", second)).GetClaim().Claim.Token; got != token {
					t.Errorf("%s has a room, and %s is granted another", first, second)
				}
				if got := r.must(&v1.GetStandingRequest{Task: key.Name, Overlapping: room}).GetGetStanding().Effects; len(got) != 1 {
					t.Errorf("%s has a room, and %s has %v", first, second, got)
				}
				charge := claim(b, "charge", "")
				charge.Needs = []*v1.Need{{Intent: room}}
				seats := &v1.ClaimAllRequest{Claims: []*v1.ClaimRequest{claim(b, "seat", first), claim(b, "seat", second)}}
				if verdict(r.run(charge)) != "granted" || plain != "O'Brien" && verdict(r.run(seats)) != "CONFLICT" {
					t.Errorf("%s and %s are two in a need or in a group", first, second)
				}
			}
		}
	}
}

func TestAnAcuteAccentAndAnApostropheNameOneKind(t *testing.T) {
	t.Parallel()
	const plain, acute = "guests' dinner", "guests´ dinner"
	for first, second := range map[string]string{plain: acute, acute: plain} {
		r := newReplica(t, nil)
		claim := func(a *v1.Attempt, kind, subject string) *v1.ClaimRequest {
			return &v1.ClaimRequest{Attempt: a, ClaimId: kind + subject, Provider: "p", Intent: &v1.Intent{Kind: kind, Subject: subject}}
		}
		a := r.begin("dine", "a").Attempt
		token := r.must(claim(a, first, "ann")).GetClaim().Claim.Token
		r.must(&v1.CommitRequest{Attempt: a, Token: token})
		r.must(&v1.ReleaseRequest{Attempt: a})
		r.reopen()

		b := r.begin("dine", "b").Attempt
		for subject, want := range map[string]string{"anne": "DRIFT", "": "CONFLICT"} {
			if got := verdict(r.run(claim(b, second, subject))); got != want {
				t.Errorf("after %s, %s for %q is %s; want %s", first, second, subject, got, want)
			}
		}
		if got := r.must(claim(b, second, "ann")).GetClaim().Claim.Token; got != token {
			t.Errorf("%s stands, and %s is granted", first, second)
		}
		if got := r.must(&v1.GetStandingRequest{Task: key.Name, Overlapping: &v1.Intent{Kind: second}}).GetGetStanding().Effects; len(got) != 1 {
			t.Errorf("%s stands, and %s lists %v", first, second, got)
		}
	}
}

func TestAKindKeepsOneSpellingAfterACancel(t *testing.T) {
	t.Parallel()
	r := newReplica(t, nil)
	a := r.begin("book", "a").Attempt
	claim := func(kind, subject string) *v1.ClaimRequest {
		return &v1.ClaimRequest{Attempt: a, ClaimId: kind + subject, Provider: "p", Intent: &v1.Intent{Kind: kind, Subject: subject}}
	}
	book := func(kind, subject string) string {
		token := r.must(claim(kind, subject)).GetClaim().Claim.Token
		r.must(&v1.CommitRequest{Attempt: a, Token: token})
		return token
	}
	r.must(&v1.ReportRequest{Task: key.Name, Token: book("kids´ club", ""), Outcome: v1.Report_REPORT_ENDED})
	a = r.begin("again", "a").Attempt
	book("kids' club", "ann")
	if got := verdict(r.run(claim("kids' club", ""))); got != "CONFLICT" {
		t.Errorf("the club is booked for ann, and for everyone is %s", got)
	}
}
