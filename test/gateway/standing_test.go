package gateway

import (
	"fmt"
	"net/http"
	"os/exec"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

// These tests are about saying "repeated" only of what still stands.

const amount = `"amount": "{body.amount}", "decimals": 0, `

func (w *world) operate(args ...string) {
	w.Helper()
	args = append(args, "--addr", strings.Join(clusterAddrs(w), ","))
	if out, err := exec.Command(clustertest.Binary(w, "intentledger"), args...).CombinedOutput(); err != nil {
		w.Fatalf("%v: %v: %s", args, err, out)
	}
}

// make returns the token and the id of a request that must succeed.
func (w *world) make(line, body string) (token, id string) {
	w.Helper()
	got, rows := w.sendTo(w.gateway, line, body), w.standing()
	if !strings.HasPrefix(got.text, "201 done") {
		w.Fatalf("%s %s got %s", line, body, got.text)
	}
	return got.header.Get("Intentledger-Token"), fmt.Sprint(rows[len(rows)-1]["id"])
}

// despite expects a request to be refused as undone, and then sends it with the refusal's word.
func (w *world) despite(line, body, pattern string) {
	w.Helper()
	w.expect(line, body, pattern, "Intentledger-Despite", w.expect(line, body, `409 refused .*"despite":"(\w+)"`))
}

func TestARefundThatHasFailedIsMadeAnew(t *testing.T) {
	for name, isFollowed := range map[string]bool{"alone": false, "followed": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, `"routes": {
				"POST /charges": {`+amount+keyed+`, "purpose": "charge", "subject": "total", "currency": "eur"},
				"POST /charges/{id}/refunds": {`+amount+keyed+`, "purpose": "refund", "of": {"path.id": "{result.id}"}, "key": "{body.key}"}}`)
			_, id := w.make("POST /charges", `{"amount": 300}`)
			line, refund := "POST /charges/"+id+"/refunds", `{"amount": 80, "key": "first"}`
			token, _ := w.make(line, refund)
			if isFollowed {
				w.make(line, `{"amount": 20, "key": "second"}`)
			}
			w.operate("report", token, "--outcome", "ended")
			w.expect("POST /charges", `{"amount": 300}`, `201 repeated`)
			w.despite(line, refund, `201 done`)
			w.expect(line, refund, `201 repeated`)
			w.expectNothingListed()
		})
	}
}

func TestACancelThatHasFailedIsNoRepeat(t *testing.T) {
	w := newWorld(t, tickets(""))
	token, id := w.make("POST /tickets", `{"case": 1}`)
	w.expect("DELETE /tickets/"+id, ``, `204 done`)
	w.operate("report", token, "--outcome", "undo-failed")
	w.expect("DELETE /tickets/"+id, ``, `409 refused .*"kept"`)
}

func TestASecondHoldIsReleasedByItsSubject(t *testing.T) {
	w := newWorld(t, `"routes": {
		"POST /hold": {`+amount+keyed+`, "purpose": "hold", "subject": "total", "currency": "eur"},
		"POST /release": {`+keyed+`, "purpose": "release", "subject": "total"}}`)
	w.make("POST /hold", `{"amount": 100}`)
	w.make("POST /release", `{}`)
	for round := range 2 {
		w.expect("POST /release", `{}`, `201 repeated .*"id":"`+fmt.Sprint(2*round+2))
		w.despite("POST /hold", `{"amount": 120}`, `201 done`)
		w.despite("POST /release", `{}`, `201 done`)
	}
	w.expectRows(6)
}

func TestACancelIsNotTakenForAnUpdate(t *testing.T) {
	w := newWorld(t, `"routes": {"PATCH /visits/{id}": {"subject": "{path.id}"}, "POST /visits": {"subject": "{body.fitter}",
		"cancel": {"request": "PATCH /visits/{result.id}", "body": {"visit": {"status": "cancelled"}}, "cancelled": [{"status": 200}]}}}`)
	_, id := w.make("POST /visits", `{"fitter": "ann"}`)
	w.expect("PATCH /visits/"+id, `{"visit": {"status": "cancelled", "note": "ill"}}`, `409 refused .*no_such_effect`)
	w.expect("PATCH /visits/"+id, `{"visit": {"status": "confirmed"}}`, `200 done`)
	w.expect("PATCH /visits/"+id, `{"visit": {"status": "cancelled"}}`, `200 done {}`)
	w.expect("POST /visits", `{"fitter": "ann"}`, `409 refused .*undone`)
}

func TestARouteThatOnlyLooksLikeACancelIsCalled(t *testing.T) {
	w := newWorld(t, `"routes": {"DELETE /tickets/{id}": {"subject": "{path.id}"}, "POST /tickets": {"subject": "{body.case}", `+deletes+`}}`)
	_, id := w.make("POST /tickets", `{"case": 1}`)
	w.expect("DELETE /tickets/older", ``, `204 done`)
	w.expect("DELETE /tickets/"+id, ``, `204 done`)
	w.expect("POST /tickets", `{"case": 1}`, `409 refused .*undone`)
}

func TestARefundIsAtItsSalesProviderWhateverItsCheck(t *testing.T) {
	for name, c := range map[string]struct{ charge, refund string }{
		"the refund has none": {keyed + `,`, `"of": {"body.charge": "{result.id}"},`},
		"the charge has none": {``, keyed + `, "of": {"body.charge": "{result.id}"},`},
		"by subject":          {keyed + `,`, `"subject": "total",`},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, `"routes": {"POST /charges": {`+amount+c.charge+`"purpose": "charge", "subject": "total", "currency": "eur"},
				"POST /refunds": {`+amount+c.refund+`"purpose": "refund", "key": "r", "cancel": {"request": "DELETE /refunds/{result.id}", "cancelled": [{"status": 204}]}}}`)
			_, id := w.make("POST /charges", `{"amount": 100}`)
			_, id = w.make("POST /refunds", `{"amount": 20, "charge": `+id+`}`)
			w.expect("DELETE /refunds/"+id, ``, `409 refused .*by itself`)
			if w.expectNothingListed(); w.tenantsOf(http.MethodDelete) != nil {
				t.Error("something was cancelled")
			}
		})
	}
}

func TestAnImportAnswersItsRetryAndBlocksNothing(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"kind": "mail", "subject": "{body.case}", "token": "body.reference"},
		"POST /resend": {"kind": "mail", "subject": "{body.case}", "if_differs": "keep"}}`)
	w.expect("POST /send", `{"case": 0}`, `201 done`) // By then the ledger has the provider.
	for subject, request := range map[string]string{"1": `{"text": "Sorry", "case": 1, "reference": "R"}`, "2": `{}`} {
		w.operate("import", "--task", w.name, "--kind", "mail", "--subject", subject, "--provider", w.name, "--amount", "0", "--request", request, "--receipt", `{"id":"old`+subject+`"}`)
	}
	for _, outcome := range []string{"done", "repeated"} {
		w.expect("POST /send", `{"case": 3}`, `201 `+outcome)
		w.expect("POST /send", `{"case": 1, "text": "Other"}`, `409 refused .*"stands":{"id":"old1"}`)
		w.expect("POST /send", `{"case": 1, "text": "Sorry"}`, `200 repeated {"id":"old1"}`)
		w.expect("POST /resend", `{"case": 2}`, `200 kept {"id":"old2"}`)
	}
	w.expectRows(2)
}

func TestARecordThatDoneRulesOutIsNoSuccess(t *testing.T) {
	const charge = `, ` + amount + `"purpose": "charge", "currency": "eur"`
	for name, keys := range map[string]string{
		"another value":         `[{"path": "status", "equals": "paid"}]`,
		"a decline's value":     `[{"status": 200}], "declined": [{"status": 402, "path": "status", "equals": "requires_action"}]`,
		"a null":                `[{"path": "paid_at"}]`,
		"a charge with no sign": `[{"text": "paid in full"}]` + charge,
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, strings.Replace(tickets(`, "done": `+keys), `{"path": "0"}`, `{"text": "reference"}`, 1), `"wait": "1s",`)
			w.expect("POST /tickets", `{"case": 1, "amount": 300, "status": "requires_action", "paid_at": null}`, `504 unknown`)
			w.awaitLog("check failed")
		})
	}
	t.Run("a ticket with no sign", func(t *testing.T) {
		newWorld(t, tickets(`, "done": [{"path": "ok", "equals": true}]`)).expect("POST /tickets", `{"case": 1}`, `200 done`)
	})
}

func TestAnAdditionDoesNotPassItsRoutesBudget(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /charges": {`+amount+keyed+`, "purpose": "charge", "subject": "total", "currency": "eur"},
		"POST /tips/{id}": {`+amount+keyed+`, "purpose": "add", "of": {"path.id": "{result.id}"}, "key": "tip", "budget": "tips"}}`,
		`"budgets": {"tips": 100}, "currencies": {"tips": "eur"},`)
	_, id := w.make("POST /charges", `{"amount": 300}`)
	w.expect("POST /tips/"+id, `{"amount": 5000}`, `409 refused`)
}

func TestACancelPassesNoOutdatedAmount(t *testing.T) {
	for name, c := range map[string]struct{ passes, given, total, want string }{
		"it is what was taken": {`{body.amount}`, `300`, `300`, `200 done`},
		"it is not":            {`{body.amount}`, `300`, `309`, `409 refused .*kept`},
		"in cents":             {`{body.cents}`, `30000`, `309`, `409 refused .*kept`},
		"in an object":         {`{body.sum}`, `{"value": 300}`, `309`, `409 refused .*kept`},
		"only a like id":       {`{body.order_id}`, `300`, `309`, `200 done`},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, `"routes": {"POST /charges": {"amount": "{body.amount}", "decimals": 2, `+keyed+`, "purpose": "charge", "subject": "total", "currency": "eur",
				"charged": "{result.total}", "cancel": {"request": "PUT /charges/{result.id}", "body": {"back": "`+c.passes+`"}, "cancelled": [{"status": 200}]}}}`)
			_, id := w.make("POST /charges", `{"amount": 300, "cents": 30000, "sum": {"value": 300}, "order_id": 300, "total": `+c.total+`}`)
			w.expect("PUT /charges/"+id, `{"back": `+c.given+`}`, c.want)
		})
	}
}

func TestACancelIsNoRepeatBesideALaterDoubt(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /seats": {"subject": "{body.seat}", "cancel": {"request": "DELETE /seats/{result.seat}", "cancelled": [{"status": 204}]}}}`)
	w.make("POST /seats", `{"seat": "7A"}`)
	w.expect("DELETE /seats/7A", ``, `204 done`)
	w.onNext(failAfterActing)
	w.despite("POST /seats", `{"seat": "7A"}`, `504 unknown`)
	w.expect("DELETE /seats/7A", ``, `503 refused .*unresolved`)
}

func TestATransferIsNotTakenForItsOwnReversal(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /transfers": {"subject": "{body.to}", "cancel": {"request": "POST /transfers", "headers": {"X-Reverses": "{result.id}"},
		"body": {"from": "{body.to}", "to": "{body.from}", "currency": "eur"}, "cancelled": [{"status": 201}]}}}`)
	w.make("POST /transfers", `{"from": "firm", "to": "ann", "currency": "eur"}`)
	w.make("POST /transfers", `{"from": "ann", "to": "firm", "currency": "eur"}`)
	w.expect("POST /transfers", `{"from": "firm", "to": "ann", "currency": "eur"}`, `201 repeated`)
}

func TestARefundMayNameACaptureByItsOwnID(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /holds": {`+amount+keyed+`, "purpose": "hold", "subject": "total", "currency": "eur"},
		"POST /holds/{id}": {`+amount+keyed+`, "purpose": "capture", "of": {"path.id": "{result.id}"}, "releases_rest": true},
		"POST /refunds/{id}": {`+amount+keyed+`, "purpose": "refund", "of": {"path.id": "{result.id}"}, "key": "r"}}`)
	_, id := w.make("POST /holds", `{"amount": 500}`)
	_, id = w.make("POST /holds/"+id, `{"amount": 300}`)
	w.make("POST /refunds/"+id, `{"amount": 80}`)
	w.expect("POST /refunds/"+id, `{"amount": 80}`, `201 repeated`)
}

func TestAMailIsNoSale(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /charges": {`+amount+keyed+`, "purpose": "charge", "subject": "total", "currency": "eur"}, "POST /send": {"subject": "mail"},
		"POST /refunds": {`+amount+keyed+`, "purpose": "refund", "of": {"body.order": "{result.order}"}, "key": "r"}}`)
	for _, path := range []string{"/charges", "/send", "/refunds"} {
		w.make("POST "+path, `{"order": 1, "amount": 80}`)
	}
}
