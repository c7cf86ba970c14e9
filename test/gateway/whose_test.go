package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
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

// byRoom is a diary that is searched by a field which no two visits share. Its argument has further keys of the route.
func byRoom(more string) string {
	check := strings.Replace(search, `reference={token}"`, `room={body.room}", "unique": true`, 1)
	return `"late_call_bound": "300ms", "routes": {"POST /tickets": {"subject": "{body.guest}", ` + check + `, ` + deletes + more + `}}`
}

func TestAnotherTasksRecordIsNotAdopted(t *testing.T) {
	for name, c := range map[string]struct {
		more, body, want string
		status           int
	}{
		"the API says that it is taken":     {"", `{"guest": "bob", "room": "7"}`, `409 declined`, 409},
		"a refusal that the file lacks":     {`, "declined": [{"status": 402}]`, `{"guest": "ann", "room": "7"}`, `504 unknown`, 409},
		"no answer, and another guest":      {"", `{"guest": "bob", "room": "7"}`, `504 unknown`, 500},
		"no answer, and no guest on record": {"", `{"guest": "bob", "room": "8"}`, `504 unknown`, 500},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, byRoom(c.more), `"wait": "2s",`)
			w.expect("POST /tickets", `{"guest": "ann", "room": "7"}`, `201 done`, "Intentledger-Task", w.name+"-first")
			w.mu.Lock()
			w.rows = append(w.rows, object{"room": "8"})
			w.mu.Unlock()
			w.onNext(answering(c.status, ""))
			if w.expect("POST /tickets", c.body, c.want); c.want == `504 unknown` {
				w.awaitLog("whose record")
			}
		})
	}
}

func TestAnOwnRecordIsAdoptedThoughTheAPIRespellsIt(t *testing.T) {
	w := newWorld(t, byRoom(""))
	w.onNext(func(to http.ResponseWriter, act func() object) {
		row := act()
		w.mu.Lock()
		defer w.mu.Unlock()
		row["guest"], row["at"], row["price"], row["tags"], row["venue"] = "ANN", "2030-05-03T08:00:00Z", "12.50", []string{"new", "b", "a"}, object{"id": 1}
		to.WriteHeader(http.StatusBadGateway)
	})
	w.expect("POST /tickets", `{"guest": "ann", "room": "7", "at": "2030-05-03T10:00:00+02:00", "price": 12.5, "tags": ["a", "b"], "venue": "nearest"}`, `200 done`)
}

func TestARecheckByAUniqueFieldCancelsNothing(t *testing.T) {
	for guest, isListed := range map[string]bool{"bob": false, "ann": true} {
		t.Run(guest, func(t *testing.T) {
			w := newWorld(t, byRoom(""))
			w.onNext(answering(500, ""))
			w.expect("POST /tickets", `{"guest": "ann", "room": "7"}`, `502 refused`)
			w.expect("POST /tickets", `{"guest": "`+guest+`", "room": "7"}`, `201 done`, "Intentledger-Task", w.name+"-second")
			ledger, before := connect(t, clusterAddrs(t)), len(w.tenantsOf(http.MethodGet))
			for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
				task, _ := ledger.GetTask(t.Context(), w.name)
				listed := slices.ContainsFunc(task.GetOpen(), func(c *client.Claim) bool { return c.State == v1.ClaimState_CLAIM_STATE_DUPLICATE })
				if w.expectRows(1); listed && isListed || !listed && !isListed && len(w.tenantsOf(http.MethodGet)) >= before+2 {
					return
				} else if time.Now().After(deadline) {
					t.Fatalf("the first task has %v", task.GetOpen())
				}
			}
		})
	}
}

func TestAnotherAccountsRequestIsNoRepeat(t *testing.T) {
	w := newWorld(t, `"pass_headers": ["X-Worker"], "routes": {"POST /send": {"subject": "receipt"}}`)
	w.expect("POST /send", `{}`, `201 done`, "Authorization", "north", "X-Dry-Run", "true", "X-Worker", "1", "Idempotency-Key", "1")
	w.expect("POST /send", `{}`, `201 repeated`, "Authorization", "north", "X-Dry-Run", "true", "X-Worker", "2", "X-Retry-Count", "1", "Cf-Ray", "1")
	w.expect("POST /send", `{}`, `409 refused .*headers Authorization\..*pass_headers."}`, "Authorization", "south", "X-Dry-Run", "true")
	w.expect("POST /send", `{}`, `409 refused .*headers X-Dry-Run\..*"stands"`, "Authorization", "north")
}

func TestAStoredHeaderKeepsItsBytes(t *testing.T) {
	const inLatin1 = "M\xfcller"
	w := newWorld(t, `"store_headers": ["X-Tenant"], `+tickets(""))
	w.onNext(failAfterActing)
	w.expect("POST /tickets", `{"case": 1}`, `200 done`, "X-Tenant", inLatin1)
	w.expect("POST /tickets", `{"case": 1}`, `200 repeated`, "X-Tenant", inLatin1)
	if got := w.tenantsOf(http.MethodGet); got[0] != inLatin1 {
		t.Errorf("the search went to %q", got)
	}
}

func TestNamesThatDifferInCaseAreToldApartInTheTokensPlace(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{header.Idempotency-Key}", `+keyed+`}}`)
	w.expect("POST /send", `{}`, `201 done`, "Idempotency-Key", "aB")
	w.expect("POST /send", `{}`, `201 repeated`, "Idempotency-Key", "aB")
	w.expect("POST /send", `{}`, `409 refused`, "Idempotency-Key", "Ab")
}
