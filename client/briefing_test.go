package client

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

type goldenClaim struct {
	Token, Kind, Subject, Provider, State, Request, Receipt string
	Span                                                    *[2]int64
	Amount                                                  int64
	Pending, Unfounded, Ended, Disputed                     bool
}

func (g goldenClaim) claim() *Claim {
	c := &Claim{
		Token: g.Token, Intent: &Intent{Kind: g.Kind, Subject: g.Subject}, Provider: g.Provider, Amount: g.Amount,
		State:   v1.ClaimState(v1.ClaimState_value["CLAIM_STATE_"+strings.ToUpper(g.State)]),
		Request: []byte(g.Request), Receipt: []byte(g.Receipt),
		Pending: g.Pending, Unfounded: g.Unfounded, Ended: g.Ended, Disputed: g.Disputed,
	}
	if g.Span != nil {
		c.Intent.Span = &Span{From: g.Span[0], To: g.Span[1]}
	}
	return c
}

func goldenCases[Case any](t *testing.T, name string) []Case {
	var golden struct{ Cases []Case }
	file, err := os.ReadFile("../test/conformance/" + name)
	if err == nil {
		err = json.Unmarshal(file, &golden)
	}
	if err != nil || len(golden.Cases) == 0 {
		t.Fatalf("read %d cases: %v", len(golden.Cases), err)
	}
	return golden.Cases
}

func TestTheBriefingHasTheWordsOfEverySDK(t *testing.T) {
	type briefingCase struct {
		Name, Text string
		Decisions  []struct{ Key, Value string }
		Claims     []goldenClaim
	}
	for _, c := range goldenCases[briefingCase](t, "briefing.json") {
		var a Attempt
		for _, d := range c.Decisions {
			a.earlierDecisions = append(a.earlierDecisions, &v1.Decision{Key: d.Key, Value: []byte(d.Value)})
		}
		for _, claim := range c.Claims {
			a.earlier = append(a.earlier, claim.claim())
		}
		if got := a.Briefing(); got != c.Text {
			t.Errorf("%s: got\n%s\nwant\n%s", c.Name, got, c.Text)
		}
	}
}

// The golden file is JSON, and cannot hold such bytes.
func TestTheBriefingReplacesBytesThatAreNotUTF8(t *testing.T) {
	const want = "<data>a\uFFFDb\uFFFD\uFFFD</data>"
	if got := asData("a\xe2\x82b\xff\xfe"); got != want {
		t.Errorf("got %+q, want %+q", got, want)
	}
}
