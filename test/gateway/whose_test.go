package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

// These tests are about whose record a check finds, or a cancel undoes.

// tenantsOf lists the X-Tenant of each request with that method.
func (w *world) tenantsOf(method string) (tenants []string) {
	for _, r := range w.requests() {
		if r.Method == method {
			tenants = append(tenants, r.Header.Get("X-Tenant"))
		}
	}
	return tenants
}

func (w *world) changeFile(api string) {
	w.gateway.kill()
	w.file = saved(w, fmt.Sprintf(`{"lease": "1s", "apis": {%q: {"url": %q, %s}}}`, w.name, w.URL, api))
	w.gateway = w.start()
}

func (w *world) awaitLog(text string) {
	w.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(w.gateway.log.String(), text); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatalf("the gateway never logged %q; the API has %v", text, w.standing())
		}
	}
}

func TestACancelIsForTheAccountThatItNames(t *testing.T) {
	w := newWorld(t, `"store_headers": ["X-Tenant"], `+tickets(""))
	for _, tenant := range []string{"north", "south"} {
		w.onNext(answering(201, `{"id": 1}`))
		w.expect("POST /tickets", `{"case": "`+tenant+`"}`, `201 done`, "X-Tenant", tenant)
	}
	w.expect("DELETE /tickets/1", ``, `409 refused .*no_such_effect.*X-Tenant`)
	w.expect("DELETE /tickets/1", ``, `400 refused .*unknown_header.*X-Region`, "X-Tenant", "north", "X-Region", "eu")
	w.expect("DELETE /tickets/1", ``, `204 done`, "X-Tenant", "north")
	if got := w.tenantsOf(http.MethodDelete); !slices.Equal(got, []string{"north"}) {
		t.Errorf("the cancels went to %q", got)
	}
}

func TestARefundIsOfASaleInItsOwnAccount(t *testing.T) {
	money := keyed + `, "amount": "{body.amount}", "decimals": 0, `
	w := newWorld(t, `"store_headers": ["X-Tenant"], "routes": {
		"POST /charges": {`+money+`"purpose": "charge", "subject": "{header.X-Tenant}", "currency": "eur"},
		"POST /refunds": {`+money+`"purpose": "refund", "of": {"body.charge": "{result.id}"}, "key": "r"}}`)
	charge := func(tenant string) {
		w.onNext(answering(201, `{"id": 1}`))
		w.expect("POST /charges", `{"amount": 100}`, `201 done`, "X-Tenant", tenant)
	}
	charge("north")
	w.expect("POST /refunds", `{"amount": 80, "charge": 1}`, `409 refused .*no_such_sale`, "X-Tenant", "south")
	charge("south")
	w.expect("POST /refunds", `{"amount": 80, "charge": 1}`, `201 done`, "X-Tenant", "south")
	w.expect("POST /refunds", `{"amount": 80, "charge": 1}`, `201 done`, "X-Tenant", "north")
}

func TestChoresGoWithAHeaderThatOnlyATemplateReads(t *testing.T) {
	w := newWorld(t, strings.Replace(tickets(""), "{body.case}", "{header.X-Tenant}/{header.Idempotency-Key}", 1))
	w.onNext(failAfterActing)
	id := w.expect("POST /tickets", `{}`, `200 done .*"id":"(\d+)"`, "X-Tenant", "north", "Idempotency-Key", "k")
	w.expect("DELETE /tickets/"+id, ``, `409 refused`, "X-Tenant", "south")
	w.expect("DELETE /tickets/"+id, ``, `204 done`, "X-Tenant", "north")
	for _, chore := range w.requests()[1:] {
		if chore.Header.Get("X-Tenant") != "north" || chore.Header.Get("Idempotency-Key") != "" {
			t.Errorf("a %s went with %v", chore.Method, chore.Header)
		}
	}
}

func TestANewCancelKeepsWhatItCouldNotName(t *testing.T) {
	route := func(more string) string { return `"routes": {"POST /tickets": {"subject": "{body.case}"` + more + `}}` }
	byID, byToken := route(", "+deletes), route(`, "token": "body.reference", `+strings.Replace(deletes, "{result.id}", "{token}", 1))
	for name, c := range map[string]struct{ tenant, before, after string }{
		"the call had no token":    {"", route(""), byToken},
		"a header was not listed":  {"north", route(""), byID},
		"a header was only passed": {"north", `"pass_headers": ["X-Tenant"], ` + byID, `"store_headers": ["X-Tenant"], ` + byID},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, c.before)
			made := w.sendTo(w.gateway, "POST /tickets", `{"case": 1}`, "X-Tenant", c.tenant)
			id := fmt.Sprint(w.standing()[0]["id"])
			if c.after == byToken {
				id = made.header.Get("Intentledger-Token")
			}
			w.changeFile(c.after)
			w.expect("POST /tickets", `{"case": 2}`, `201 done`) // By then the ledger knows of the cancel.
			w.expect("DELETE /tickets/"+id, ``, `409 refused`)
			if sent := w.tenantsOf(http.MethodDelete); sent != nil {
				t.Errorf("cancels went to %q", sent)
			}
		})
	}
}

func TestANewCheckDoesNotSearchWithoutAHeaderOfTheCall(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /tickets": {"subject": "{body.case}", "token": "body.reference"}}`)
	w.onNext(failAfterActing)
	w.expect("POST /tickets", `{"case": 1}`, `504 unknown`, "X-Tenant", "north")
	w.changeFile(`"store_headers": ["X-Tenant"], ` + tickets(""))
	w.awaitLog("X-Tenant")
	if searches := w.tenantsOf(http.MethodGet); searches != nil {
		t.Errorf("searches went to %q", searches)
	}
}

func TestAnOldRecordWithTheUniqueValueDecidesNothing(t *testing.T) {
	byNumber := strings.Replace(search, `reference={token}"`, `number={body.number}", "unique": true, "ended": [{"path": "0.failed"}]`, 1)
	api := `"late_call_bound": "300ms", "routes": {"POST /tickets": {"subject": "{body.case}", ` + byNumber + `, ` + deletes + `}}`
	const body = `{"case": 1, "number": "n"}`
	leaveRecord := func(w *world, record object) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.rows = append(w.rows, record)
	}
	t.Run("it was cancelled", func(t *testing.T) {
		w := newWorld(t, api, `"wait": "3s",`)
		w.expect("DELETE /tickets/"+w.expect("POST /tickets", body, `201 done .*"id":"(\d+)"`), ``, `204 done`)
		leaveRecord(w, object{"number": "n"})
		despite := w.expect("POST /tickets", body, `409 refused .*"despite":"(\w+)"`)
		w.onNext(answering(500, ""))
		w.expect("POST /tickets", body, `504 unknown`, "Intentledger-Despite", despite)
		w.awaitLog("whose record")
	})
	t.Run("it was declined", func(t *testing.T) {
		w := newWorld(t, api, `"wait": "3s",`)
		w.onNext(answering(402, ""))
		w.expect("POST /tickets", body, `402 declined`)
		leaveRecord(w, object{"number": "n", "failed": true})
		w.onNext(failAfterActing)
		w.expect("POST /tickets", body, `504 unknown`)
		w.awaitLog("whose record")
	})
}

func TestACancelOfACallWhoseGatewayDied(t *testing.T) {
	w := newWorld(t, tickets(""))
	w.dieDuring("POST /tickets", `{"case": 1}`, true)
	line := fmt.Sprint("DELETE /tickets/", w.standing()[0]["id"])
	for deadline := time.Now().Add(time.Minute); len(w.standing()) > 0; time.Sleep(50 * time.Millisecond) {
		if w.expect(line, ``, `(503|504|204)`); time.Now().After(deadline) {
			t.Fatal("the effect was never cancelled")
		}
	}
	w.expect(line, ``, `204`)
	w.expect(line, ``, `204 repeated`)
}
