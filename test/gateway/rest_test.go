package gateway

import (
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	search  = `"check": {"request": "GET /tickets?reference={token}", "exists": [{"path": "0"}], "absent": [{"equals": []}], "result": "0"}`
	deletes = `"cancel": {"request": "DELETE /tickets/{result.id}", "cancelled": [{"status": 204}]}`
	keyed   = `"token": "header.Idempotency-Key", "check": {"key_lifetime": "24h"}`
)

// tickets is an API that is searched. Its argument has further keys of the route.
func tickets(more string) string {
	return `"late_call_bound": "300ms", "routes": {"POST /tickets": {"subject": "{body.case}", "token": "body.reference", ` + search + `, ` + deletes + more + `}}`
}

func TestARepeatGetsTheFirstAnswerAndAnotherRequestIsRefused(t *testing.T) {
	w := newWorld(t, tickets(""))
	first := w.expect("POST /tickets", `{"case": 1, "title": "a"}`, `201 done (.*"reference":"[A-Z2-7]{20}".*)`)
	w.gateway = w.start()
	if again := w.expect("POST /tickets", `{"title":"a","case":1.0,"reference":"mine"}`, `201 repeated (.*)`, "Content-Type", "application/json"); again != first {
		t.Errorf("the repeat got %q, and the first request %q", again, first)
	}
	w.expect("POST /tickets", `{"case": 1, "title": "b"}`, `409 refused .*"differs".*give it another body.case.*"stands":.*"title":"a"`)
	w.expect("POST /tickets", `{"case": 2, "title": "b"}`, `201 done`)
	w.expectRows(2)
	w.expectNothingListed()
}

func TestARequestThatNamesNoTaskOrSubjectIsRefusedWithAdvice(t *testing.T) {
	w := newWorld(t, tickets(""))
	w.expect("POST /tickets", `{"case": 1}`, `400 refused .*header.Intentledger-Task must be given.*same value on every retry`, "Intentledger-Task", "")
	for body, want := range map[string]string{
		`{"title": "a"}`: "body.case must be given", `{"case": {}}`: "body.case must be given", ``: "body.case must be given",
		`{"case": 1, "case": 2}`: "given twice", `{"case": 1, "CASE": 2}`: "could be taken for", `{"case": 1`: "not valid JSON",
		`{"case": 1, "Reference": 2}`: "could be taken for", `{"case": 1, "api_key": "k"}`: "looks like a credential",
	} {
		w.expect("POST /tickets", body, `400 refused .*`+want)
	}
	w.expect("POST /tickets", `{"case": 1, "text": "`+strings.Repeat("x", 1<<20-30)+`"}`, `413 refused`)
	if sent := w.requests(); len(sent) > 0 {
		t.Errorf("the API got %d requests", len(sent))
	}
}

func TestARetryAfterItsGatewayDied(t *testing.T) {
	for _, c := range []struct {
		name, api, want string
		acts            bool
	}{
		{"searched and found", tickets(""), `409 refused .*"title":"first"`, true},
		{"searched and kept", tickets(`, "if_differs": "keep"`), `200 kept .*"title":"first"`, true},
		{"searched and missed", tickets(""), `201 done .*"title":"second"`, false},
		{"sent again", `"routes": {"POST /tickets": {"subject": "{body.case}", "if_differs": "keep", ` + keyed + `}}`, `201 kept .*"title":"first"`, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, c.api)
			w.dieDuring("POST /tickets", `{"case": 1, "title": "first"}`, c.acts)
			w.expect("POST /tickets", `{"case": 1, "title": "second"}`, c.want)
			w.expectRows(1)
			w.expectNothingListed()
		})
	}
}

func TestRequestsOfOneTaskAtOnceOnTwoGateways(t *testing.T) {
	w := newWorld(t, tickets(`, "if_differs": "keep"`))
	gateways := []*process{w.gateway, w.start()}
	const cases, copies = 8, 6
	var answers [cases][copies]response
	var all sync.WaitGroup
	for i := range cases * copies {
		all.Go(func() {
			answers[i/copies][i%copies] = w.sendTo(gateways[i%2], "POST /tickets", fmt.Sprintf(`{"case": %d, "wording": %d}`, i/copies, i))
		})
	}
	all.Wait()
	w.expectRows(cases)
	for _, ofCase := range answers {
		for _, got := range ofCase {
			if body := got.text[len("201 kept"):]; !strings.HasPrefix(got.text, "201") || !strings.HasSuffix(ofCase[0].text, body) {
				t.Errorf("one case got %s and %s", ofCase[0].text, got.text)
			}
		}
	}
}

func TestASlowCallHoldsUpNoOtherSubject(t *testing.T) {
	w := newWorld(t, tickets(""))
	var other response
	w.onNext(func(to http.ResponseWriter, act func() object) {
		other = w.sendTo(w.gateway, "POST /tickets", `{"case": 2}`)
		act()
	})
	if w.expect("POST /tickets", `{"case": 1}`, `200 done`); !strings.HasPrefix(other.text, "201 done") {
		t.Errorf("the other case got %s", other.text)
	}
}

func TestOnlyAClearAnswerIsPassedOn(t *testing.T) {
	w := newWorld(t, tickets(`, "done": [{"path": "id"}], "declined": [{"path": "error"}]`))
	for _, status := range []int{200, 422, 429, 401} {
		w.onNext(answering(status, `{"error": "no"}`))
		w.expect("POST /tickets", `{"case": 1}`, fmt.Sprint(status, ` declined {"error": "no"}`))
	}
	for _, status := range []int{500, 409, 200} {
		w.onNext(answering(status, `{"ok": false}`))
		w.expect("POST /tickets", `{"case": 1}`, `502 refused .*not_performed`)
	}
	w.onNext(failAfterActing)
	w.expect("POST /tickets", `{"case": 1}`, `200 done .*"case":1`)
	w.expectRows(1)
}

func TestACallThatNothingCanCheckWaitsForAPerson(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "receipt"}}`, `"wait": "1h",`) // It hears at once.
	w.onNext(failAfterActing)
	w.expect("POST /send", `{}`, `504 unknown .*a person must settle`)
	w.expect("POST /send", `{}`, `503 refused .*"unresolved"`)
	w.expectRows(1)
}

func TestAnAPIThatIsDownLeavesNoDoubt(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "receipt"}}`)
	w.Close()
	w.expect("POST /send", `{}`, `502 refused .*not_performed`)
	w.expectNothingListed()
}

func TestACallIsRecordedAfterItsAgentOrItsGatewayIsToldToStop(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{body.to}"}}`)
	arrived, answer := make(chan struct{}), make(chan struct{})
	w.onNext(func(_ http.ResponseWriter, act func() object) {
		close(arrived)
		<-answer
		act()
	})
	hasty := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	req, _ := http.NewRequest(http.MethodPost, w.gateway.url+"/"+w.name+"/send", strings.NewReader(`{"to": "ann"}`))
	req.Header.Set("Intentledger-Task", w.name)
	go func() {
		<-arrived
		_ = w.gateway.Process.Signal(syscall.SIGTERM)
		time.Sleep(300 * time.Millisecond)
		close(answer)
	}()
	exchange(hasty, req.WithContext(endingWith(t, arrived)))
	if err := w.gateway.Wait(); err != nil {
		t.Errorf("the gateway ended with %v", err)
	}
	w.gateway = w.start()
	w.expect("POST /send", `{"to": "ann"}`, `200 repeated`)
}

func TestTheAgentCancelsThroughTheLedger(t *testing.T) {
	w := newWorld(t, tickets(""))
	id := w.expect("POST /tickets", `{"case": 1}`, `201 done .*"id":"(\d+)"`)
	w.expect("DELETE /tickets/999", ``, `409 refused .*no_such_effect`)
	w.expect("DELETE /tickets/"+id+"?part=half", ``, `409 refused .*no_such_effect`)
	w.expect("DELETE /tickets/"+id, ``, `400 refused .*which task`, "Intentledger-Task", "")
	w.expect("DELETE /tickets/"+id, ``, `204 done`)
	w.expect("DELETE /tickets/"+id, ``, `204 repeated`)
	w.expectRows(0)

	despite := w.expect("POST /tickets", `{"case": 1}`, `409 refused .*"undone".*"despite":"(\w+)"`)
	second := w.expect("POST /tickets", `{"case": 1}`, `201 done .*"id":"(\d+)"`, "Intentledger-Despite", despite)
	w.expect("POST /tickets", `{"case": 1}`, `201 repeated`, "Intentledger-Despite", despite)
	w.expect("DELETE /tickets/"+id, ``, `204 repeated`)
	w.expectRows(1)
	w.expect("DELETE /tickets/"+second, ``, `204 done`)
	w.expect("POST /tickets", `{"case": 1}`, `409 refused .*"undone"`, "Intentledger-Despite", despite)
	w.expectRows(0)
	w.expectNothingListed()
}

func TestASearchByAUniqueFieldDoesNotTakeARetrysEffectForAStray(t *testing.T) {
	byNumber := strings.Replace(search, `reference={token}"`, `number={body.number}", "unique": true`, 1)
	w := newWorld(t, `"late_call_bound": "300ms", "routes": {"POST /tickets": {"subject": "{body.case}", `+byNumber+`, `+deletes+`}}`)
	w.expect("POST /tickets", `{"case": 1}`, `400 refused .*body.number must be given`)
	w.onNext(failAfterActing)
	w.expect("POST /tickets", `{"case": 1, "number": "a&b/1"}`, `200 done`)

	w.onNext(answering(500, ""))
	w.expect("POST /tickets", `{"case": 2, "number": "2"}`, `502 refused`)
	w.expect("POST /tickets", `{"case": 2, "number": "2"}`, `201 done`)
	for before := len(w.requests()); len(w.requests()) == before; { // The void claim is searched for again.
		time.Sleep(20 * time.Millisecond)
	}
	w.expect("POST /tickets", `{"case": 3, "number": "3"}`, `201 done`)
	time.Sleep(300 * time.Millisecond)
	w.expectRows(3)
}

func TestSpansMayHaveTimesOfDay(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /fitters/{fitter}/visits": {"subject": "{path.fitter}", "exclusive": true, "if_differs": "keep",
		"from": "{body.at}", "lasts": "{body.minutes}m", "time_of_day": true}}`)
	visit := func(task, at, want string) {
		t.Helper()
		w.expect("POST /fitters/ann/visits", `{"at": "2030-05-03T`+at+`", "minutes": 60}`, want, "Intentledger-Task", w.name+task)
	}
	visit("a", "10:00:00Z", `201 done`)
	visit("b", "12:30:00+02:00", `409 refused`)
	visit("c", "11:00Z", `201 done`)
	visit("d", "14:00:00", `400 refused .*zone`)
	visit("a", "16:00:00Z", `409 refused .*differs`)
	w.expectRows(2)
}

func TestASaleAndItsRefunds(t *testing.T) {
	money := keyed + `, "amount": "{body.amount}", "decimals": 0, `
	w := newWorld(t, `"routes": {
		"POST /charges": {`+money+`"purpose": "charge", "subject": "order", "budget": "all"},
		"POST /refunds": {`+money+`"purpose": "refund", "of": {"body.charge": "{result.id}"}, "key": "{body.return}"}}`,
		`"budgets": {"all": 500}, "currencies": {"all": "eur"},`)
	form := []string{"Content-Type", "application/x-www-form-urlencoded"}
	w.expect("POST /charges", `amount=900`, `409 refused .*over_budget`, form...)
	id := w.expect("POST /charges", `amount=300`, `201 done .*"id":"(\d+)"`, form...)
	w.expect("POST /refunds", `amount=80&return=r1&charge=x`, `409 refused .*no_such_sale`, form...)
	w.dieDuring("POST /refunds", `amount=80&return=r1&charge=`+id, true, form...)
	w.expect("POST /refunds", `amount=90&return=r1&charge=`+id, `409 refused .*another body.return`, form...)
	w.expect("POST /refunds", `amount=80&return=r2&charge=`+id, `201 done`, form...)
	w.expect("POST /refunds", `amount=200&return=r3&charge=`+id, `409 refused`, form...)
	w.expect("POST /refunds", `return=r1&amount=80&charge=`+id, `201 repeated .*"r1"`, form...)
	w.expect("POST /refunds", `amount=80&return=r2&charge=`+id, `201 repeated .*"r2"`, form...)
	w.expect("POST /charges", `amount=300`, `201 repeated .*"300"`, form...)
	w.expectRows(3)
	w.expectNothingListed()
	if standing, err := connect(t, clusterAddrs(t)).Standing(t.Context(), w.name); err != nil || standing.Effects[0].Claim.Amount != 140 {
		t.Errorf("the ledger has %v, %v", standing, err)
	}
}

func TestAnAnswerOfAnyFormIsGivenAgain(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{query.n}"}}`)
	large := `{"id": 7, "file": "` + strings.Repeat("x", 2<<20) + `"}`
	for i, body := range []string{``, `{}`, "{ }\n", `[1]`, "Queued \xff", `{"_http": {"status": 500}}`, `{"a": 1} trailing`, large} {
		w.onNext(answering(202, body))
		line, again := fmt.Sprint("POST /send?n=", i), strings.Replace(body, large, `{"id":7}`, 1)
		first, second := w.sendTo(w.gateway, line, "\x00\xff"), w.sendTo(w.gateway, line, "\x00\xff")
		if first.text != "202 done "+body || second.text != "202 repeated "+again || (second.header.Get("Intentledger-Shortened") != "") != (body == large) {
			t.Errorf("%.50q came as %.50q, and then as %.50q", body, first.text, second.text)
		}
	}
}

func TestACheckRepeatsTheVeryBytesOfTheCall(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /tickets": {"subject": "{body.case}", "token": "body.meta.key", "check": {"key_lifetime": "24h"}}}`)
	for i, rest := range []string{``, `, "meta": {"z": 1, "a": 2}`, `, "meta": {"key": "mine"}`} {
		w.onNext(answering(500, ""))
		w.expect("POST /tickets?b=1&a", fmt.Sprintf(`{"case": %d, "lines": {"z": 1.50, "a": "\u00e9"}%s} `, i, rest), `201 done .*"key":"[A-Z2-7]{20}"`)
		sent := w.requests()[2*i:]
		first, _ := io.ReadAll(sent[0].Body)
		if again, _ := io.ReadAll(sent[1].Body); len(first) == 0 || string(first) != string(again) || sent[1].RequestURI != "/tickets?b=1&a" {
			t.Errorf("the call was %s, and its repeat %s to %s", first, again, sent[1].RequestURI)
		}
	}
}

func TestACancelsPathMayNameItsTask(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /members/{member}/loans": {"task": "{path.member}", "subject": "{body.book}",
		"cancel": {"request": "DELETE /members/{path.member}/loans/{result.id}", "cancelled": [{"status": 204}]}}}`)
	id := w.expect("POST /members/"+w.name+"/loans", `{"book": 1}`, `201 done .*"id":"(\d+)"`)
	w.expect("DELETE /members/other"+w.name+"/loans/"+id, ``, `409 refused`)
	w.expect("DELETE /members/"+w.name+"/loans/"+id, ``, `204 done`)
	w.expectRows(0)
}

func TestOnlyARequestForTheVerySameSubjectGetsAnEarlierAnswer(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{header.X-Case}", "if_differs": "keep"}}`)
	w.expect("POST /send", `{"text": "a"}`, `201 done`, "X-Case", "re_Ab")
	w.expect("POST /send", `{"text": "b"}`, `201 kept`, "X-Case", "re_Ab")
	for _, body := range []string{`{"text": "a"}`, `{"text": "b"}`} {
		w.expect("POST /send", body, `409 refused .*differs`, "X-Case", "re_aB")
	}
}

func TestACallThatWentWithoutATokenIsNotSearchedForOnceTheFileHasACheck(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /tickets": {"subject": "{body.case}"}}`)
	w.onNext(failAfterActing)
	w.expect("POST /tickets", `{"case": 1}`, `504 unknown`)
	w.expect("POST /tickets", `{"case": 1}`, `201 done`, "Intentledger-Task", w.name+"other")
	w.gateway.kill()
	w.file = saved(t, fmt.Sprintf(`{"wait": "1s", "apis": {%q: {"url": %q, "routes": {"POST /tickets": {"subject": "{body.case}", %s}}}}}`, w.name, w.URL, keyed))
	w.gateway = w.start()
	for deadline := time.Now().Add(20 * time.Second); w.gateway.log.String() == "" && len(w.standing()) == 2; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the new gateway was given no check")
		}
	}
	w.expect("POST /tickets", `{"case": 1}`, `503 refused`)
	w.expect("POST /tickets", `{"case": 1}`, `201 repeated`, "Intentledger-Task", w.name+"other")
	w.expectRows(2)
}

func TestBodiesOfOtherTypes(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /send": {"subject": "{body.to}"}, "POST /bulk": {"subject": "{query.batch}"}}`)
	send := func(want, attachment string, fields ...string) {
		t.Helper()
		var body strings.Builder
		form := multipart.NewWriter(&body) // Its boundary is random.
		for pair := range slices.Chunk(fields, 2) {
			_ = form.WriteField(pair[0], pair[1])
		}
		file, _ := form.CreateFormFile("attachment", "a.pdf")
		fmt.Fprint(file, attachment)
		form.Close()
		w.expect("POST /send", body.String(), want, "Content-Type", form.FormDataContentType())
	}
	send(`201 done`, "\xff1", "to", "ann")
	send(`201 repeated`, "\xff1", "to", "ann")
	send(`409 refused`, "\xff2", "to", "ann")
	send(`400 refused .*credential`, "", "to", "bob", "api_key", "k")
	send(`400 refused .*body.to`, "")
	for _, want := range []string{`201 done`, `201 repeated`} {
		w.expect("POST /bulk?batch=1", "{\"a\": 1}\n{\"a\": 2}\n", want, "Content-Type", "application/x-ndjson")
	}
}
