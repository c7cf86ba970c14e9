package api

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"
)

func (a *agency) sell(task, subject string, amount int) (token string) {
	attempt := a.payer.begin(task, "pay", "a1")
	token = a.payer.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":"bank","intent":{"kind":"payment","subject":%q},"amount":%d,`+
		`"terms":{"purpose":"PURPOSE_CHARGE","currency":"eur"}}`, attempt, subject, amount).get("claim.token")
	receipt := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, `{"id": "ch_%d"}`, amount))
	a.payer.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"receipt":%q,"finish":true}`, attempt, token, receipt)
	return token
}

func thisMoment() string { return time.Now().UTC().Format(time.RFC3339Nano) }

func finds(k caller, text string) (claims int) {
	for cursor := ""; ; {
		page := k.ok("Review/SearchClaims", `{"text":%q,"cursor":%q}`, text, cursor)
		if claims += strings.Count(page.text, `"intent"`); !strings.Contains(page.text, "nextCursor") {
			return claims
		}
		cursor = page.get("nextCursor")
	}
}

func TestClaimsAreFoundAndEntriesAddedUpUntilTheirTaskIsErased(t *testing.T) {
	a := newAgency(t)
	a.sell("=early", "Zoë O'Neil", 44719)
	a.hotel.call("Review/SetIndex", `{"on":true}`).fails("permission_denied", "operator")
	a.want(0, "The index is on.", "index on")
	a.want(0, "", "feed --keep 1h")
	a.want(0, "44719", "watch --once")
	covered := thisMoment()
	a.sell("late", "Zoë Park", 10000)

	eventually(t, "both are found", func() bool { return finds(a.root, "zoe") == 2 })
	a.want(0, ",'=early,", "find CH_44719 --csv")
	a.want(1, "no claim has", "find zo")
	neighbour := a.key("neighbour --role reader --namespace other")
	if got := [...]int{finds(a.payer, "ch_10000"), finds(a.hotel, "ch_10000"), finds(a.hotel, "park zoe"), finds(neighbour, "zoe")}; got != [...]int{1, 0, 1, 0} {
		t.Errorf("the keys find %v", got)
	}
	a.root.call("Review/SearchClaims", `{"text":" "}`).fails("invalid_argument", "text")
	a.want(0, "bank,eur,54719,0,0,2,0,payment,", "spending --from 1h --csv")
	a.want(0, "bank,eur,10000,0,0,1,0,payment,", "spending --from %s --provider bank --csv", covered)
	a.want(0, "bank,payment,charge,eur,44719,0,0,payer\n", "spending --from 1h --to %s --entries --csv", covered)

	a.want(0, "", "task close late --keep --retention 1ms")
	eventually(t, "the task is erased", func() bool { return strings.Contains(a.want(0, "", "watch --once"), "late  was erased") })
	if claims := finds(a.root, "park") + finds(a.root, "ch_10000"); claims != 0 {
		t.Errorf("the erased task is found %d times", claims)
	}
	if said := a.want(1, "give --partial", "spending --from 1h"); strings.Contains(said, "44719") {
		t.Errorf("a partial total is shown: %s", said)
	}
	a.want(0, "bank,eur,44719,0,0,1,0,payment,", "spending --from 1h --to %s --csv", covered) // It began later.
	a.want(0, "bank,eur,44719,0,0,1,0,payment,", "spending --from 1h --partial --csv")
	a.want(0, "Z,1,0,0\n", "spending --from 1h --partial --csv")
	a.want(0, "erased tasks (at most 1)", "spending --from 1h --partial")
	a.want(0, "bank,eur,10000,0,0,1,0,payment,", "spending --from %s --csv", covered) // The feed still has its entry.
	a.want(0, "The index is off.", "index off")
	a.want(0, "=early", "find neil")
}

func TestARetryThatKeepsAnEffectCountsAsOneDuplicatePrevented(t *testing.T) {
	a := newAgency(t)
	a.want(0, "", "feed --keep 1h")
	a.want(0, "", "watch --once")
	covered := thisMoment()
	attempt, token := a.charge("trip")
	a.payer.ok("Ledger/Commit", `{"attempt":%s,"token":%q}`, attempt, token)
	a.payer.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	retry := a.payer.begin("trip", "pay", "a2")
	for range 2 {
		a.payer.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"d","provider":"bank","intent":{"kind":"payment"},"amount":500,`+
			`"terms":{"purpose":"PURPOSE_CHARGE","currency":"usd"},"request":%q}`, retry, cardInJSON).has("claim.token", token)
	}
	for _, from := range []string{covered, "1h"} {
		a.want(0, "bank,usd,500,0,0,1,1,payment,", "spending --from %s --csv", from)
		a.want(0, "Z,trip,"+token+",bank,payment,retry_handed\n", "spending --from %s --prevented --csv", from)
	}
	if told := a.want(0, "The replay has ended.", "watch --once"); strings.Count(told, "  trip  ") != 1 || strings.Count(told, "\n") != 3 {
		t.Errorf("the feed's reader must be told of the charge alone: %s", told)
	}
}

func TestAWebhooksRefundIsFoundByItsIDAndShownWithItsOwnAmount(t *testing.T) {
	a := newAgency(t)
	sale := a.sell("trip", "Zoë Park", 300)
	refund := func(id string, amount int) {
		a.root.ok("Ledger/Report", `{"token":%q,"outcome":"REPORT_CONFIRMED","amount":%d,"terms":{"purpose":"PURPOSE_REFUND","key":%q}}`, sale, amount, id)
	}
	refund("re_3Nk9", 80)
	eventually(t, "the first refund is stored", func() bool { return finds(a.root, "park") == 2 })
	a.want(0, ",refund,80,eur,re_3Nk9\n", "find park --csv")
	a.want(0, ",refund,80,eur,re_3Nk9\n", "find RE_3nk9 --csv")

	a.want(0, "The index is on.", "index on")
	refund("re_3_12", 20)
	eventually(t, "the second is stored", func() bool { return finds(a.root, "park") == 3 })
	for text, want := range map[string]int{"re_3Nk9": 1, "3Nk9": 1, "re_3_12": 1, "re_12_3": 0, "re_3_1": 0, "ch_3Nk9": 0} {
		if got := finds(a.root, text); got != want {
			t.Errorf("%s finds %d claims", text, got)
		}
	}
}

func TestSpendingSaysThatACallIsUnsettled(t *testing.T) {
	a := newAgency(t)
	a.sell("paid", "Zoë Park", 300)
	attempt, _ := a.charge("trip")
	a.payer.ok("Ledger/Release", `{"attempt":%s}`, attempt)
	a.want(0, "no entry yet (1)", "spending --from 1h")
	a.want(0, "Z,0,1,0\n", "spending --from 1h --csv")
	if said := a.want(0, "", "spending --from 1h --provider hotels"); strings.Contains(said, "Warning") {
		t.Error(said)
	}
}

func TestAFailedRefundDoesNotShowItsPaymentAsEnded(t *testing.T) {
	a := newAgency(t)
	a.sell("trip", "", 300)
	attempt := a.root.begin("trip", "refund", "a1")
	refund := a.root.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"r","provider":"bank","intent":{"kind":"payment"},"amount":80,`+
		`"terms":{"purpose":"PURPOSE_REFUND","key":"k"}}`, attempt).get("claim.token")
	a.root.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"finish":true}`, attempt, refund)
	a.root.ok("Ledger/Report", `{"token":%q,"outcome":"REPORT_ENDED"}`, refund)
	a.want(0, "COMMITTED (part failed, refund ended)", "task standing trip")
}
