package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

// These tests are about what reaches the API of a request, and the agent of an answer.

const assumedMail = `"routes": {"POST /send": {"subject": "{body.to}", "if_unknown": "assume_done"%s}}`

func redirecting(status int, location string) func(http.ResponseWriter, func() object) {
	return func(w http.ResponseWriter, _ func() object) {
		w.Header().Set("Location", location)
		w.WriteHeader(status)
	}
}

func TestARedirectOrARefusalIsNeverAssumed(t *testing.T) {
	w := newWorld(t, fmt.Sprintf(assumedMail, `, "declined": [{"status": 301}]`))
	for status, want := range map[int]string{301: "502 refused", 307: "502 refused", 308: "502 refused", 302: "504 unknown", 410: "504 unknown"} {
		w.onNext(redirecting(status, "/new/send"))
		got := w.sendTo(w.gateway, "POST /send", `{"to": "ann"}`, "Intentledger-Task", fmt.Sprint(w.name, status))
		if !strings.HasPrefix(got.text, want) || got.header.Get("Location") != "" {
			t.Errorf("a %d is answered %s with %v", status, got.text, got.header)
		}
	}
	w.expect("POST /send", `{"to": "ann"}`, `201 done`, "Intentledger-Task", w.name+"307")
}

func TestASuccessThatRedirectsLeadsThroughTheGateway(t *testing.T) {
	w := newWorld(t, `"credentials": {"query.key": "{env.API_KEY}"}, "pass": ["GET /tickets/{id}", "POST /search"],
		"routes": {"POST /tickets": {"subject": "{body.case}", "done": [{"status": 302}, {"status": 303}]}}`)
	for i, c := range []struct {
		status         int
		location, want string
	}{
		{303, "/tickets/1", "303 /" + w.name + "/tickets/1"},
		{302, w.URL + "/tickets/2?key=file-secret&a=b", "302 /" + w.name + "/tickets/2?a=b"},
		{303, "/unlisted", "200 /unlisted"},
		{303, "https://other.example/tickets/1", "200 https://other.example/tickets/1"},
	} {
		w.onNext(redirecting(c.status, c.location))
		for range 2 {
			if got := w.sendTo(w.gateway, "POST /tickets", fmt.Sprintf(`{"case": %d}`, i)); got.text[:4]+got.header.Get("Location") != c.want {
				t.Errorf("%v is answered %s with %v", c, got.text, got.header)
			}
		}
	}
	w.onNext(redirecting(303, "tickets/3"))
	if got := w.sendTo(w.gateway, "POST /search", `{}`); got.header.Get("Location") != "/"+w.name+"/tickets/3" {
		t.Errorf("a request that passes is sent to %v", got.header)
	}
}

func TestNoSpellingOfAProtectedRequestPasses(t *testing.T) {
	w := newWorld(t, `"pass": ["POST /orders/{id}", "POST /BULK/...", "HEAD /..."], "routes": {"POST /orders/{id}/refunds": {"subject": "{path.id}"},
		"POST /bulk": {"subject": "{body.case}{query.part}"}, "GET /send": {"subject": "sms"}, "POST /projects/{name}": {"subject": "{path.name}"}}`)
	for _, line := range []string{"POST /orders/5%2Frefunds", "POST /orders/5%5Crefunds%2F", "POST /orders/5%2FREFUNDS;v=1", "POST /BULK", "HEAD /send"} {
		w.expect(line, ``, `400 refused`)
	}
	form := []string{"Content-Type", "application/x-www-form-urlencoded"}
	w.expect("POST /orders/5", `_method=DELETE`, `400 refused .*override`, form...)
	w.expect("POST /orders/5/refunds", `_method=DELETE`, `400 refused .*override`, form...)
	w.expect("POST /bulk?part=1", `case=1&Case=2`, `400 refused .*taken for`, form...)
	w.expect("POST /bulk?part=1&PART=2", `case=1`, `400 refused .*taken for`, form...)
	w.expect("POST /projects/%E2%80%8B", ``, `400 refused .*nothing that can be seen`)
	w.expect("POST /projects/a", `{"a": `+strings.Repeat("[", 1000)+strings.Repeat("]", 1000)+`}`, `400 refused .*nested`)
	w.expect("POST /projects/a", "\x1f\x8b", `415 refused .*compressed`, "Content-Encoding", "gzip")
	w.expectRows(0)
	w.expect("POST /orders/5", `note=a`, `201  .*"note":"a"`, form...)
	w.expect("POST /projects/group%2Fname", ``, `201 done`)
}

func TestAListHasNoPlaceForACredential(t *testing.T) {
	w := newWorld(t, `"credentials": {"body.api_key": "{env.API_KEY}"}, "routes": {"POST /batch": {"subject": "batch"}}`)
	w.expect("POST /batch", `[{"event": "shipped"}]`, `400 refused .*must be a JSON object`, "Content-Type", "application/json")
}

func TestACredentialThatTheAPIEchoesIsMasked(t *testing.T) {
	w := newWorld(t, `"credentials": {"body.api_key": "{env.API_KEY}", "body.project": "project-4471"}, "routes": {"POST /send": {"subject": "mail"}}`)
	w.expect("POST /send", `{"to": "ann"}`, `201 done .*"api_key":"REDACTED".*project-4471`)
	history, err := connect(t, clusterAddrs(t)).History(t.Context(), &v1.GetHistoryRequest{Task: w.name})
	if err != nil || strings.Contains(history.String(), "file-secret") {
		t.Errorf("%v: %s", err, history)
	}
}

func TestBodiesKeepTheirBytesUpToTheLimit(t *testing.T) {
	w := newWorld(t, `"routes": {"POST /files/{name}": {"subject": "{path.name}", `+keyed+`}}`)
	large := strings.Repeat("\x00\xff%PDF", 150_000)
	for name, file := range map[string]string{"json": " {\"a\": 1}\n", "large": large} {
		before := len(w.requests())
		w.onNext(func(to http.ResponseWriter, _ func() object) { // So that a check sends the stored copy.
			w.onNext(func(to http.ResponseWriter, _ func() object) {
				to.Header().Set("Location", "/files/1")
				to.Header().Set("Operation-Location", "/jobs/1")
				fmt.Fprint(to, large)
			})
			to.WriteHeader(http.StatusInternalServerError)
		})
		for _, outcome := range []string{"done", "repeated"} {
			got := w.sendTo(w.gateway, "POST /files/"+name, file, "Content-Type", "application/octet-stream")
			if got.text != "200 "+outcome+" "+large || got.header.Get("Location") != "/files/1" || got.header.Get("Operation-Location") != "/jobs/1" {
				t.Errorf("%s is answered %.200q with %v", name, got.text, got.header)
			}
		}
		for _, sent := range w.requests()[before:] {
			if body, _ := io.ReadAll(sent.Body); string(body) != file {
				t.Errorf("the API got %.50q for %s", body, name)
			}
		}
	}
}

func TestAMissFromACacheProvesNothing(t *testing.T) {
	w := newWorld(t, `"late_call_bound": "1ms", "routes": {"POST /tickets": {"subject": "{body.case}", "token": "body.reference",
		"check": {"request": "POST /search?reference={token}", "exists": [{"path": "id"}], "absent": [{"equals": []}]}}}`)
	w.onNext(func(to http.ResponseWriter, _ func() object) {
		w.onNext(func(to http.ResponseWriter, _ func() object) {
			to.Header().Set("Age", "30")
			fmt.Fprint(to, "[]")
		})
		to.WriteHeader(http.StatusInternalServerError)
	})
	w.expect("POST /tickets", `{"case": 1}`, `200 done`)
	if got := w.requests()[1].Header.Get("Cache-Control"); got != "no-cache" {
		t.Errorf("the search went with %q", got)
	}
	w.onNext(func(to http.ResponseWriter, _ func() object) { // No cache keeps the answer to a call.
		to.Header().Set("Age", "1")
		to.WriteHeader(http.StatusUnprocessableEntity)
	})
	w.expect("POST /tickets", `{"case": 2}`, `422 declined`)
}

func TestStripesLibraryGetsErrorsInStripesForm(t *testing.T) {
	w := newWorld(t, fmt.Sprintf(assumedMail, ""))
	w.expect("POST /send", `{}`, `400 refused {"error":"invalid","message":"Not done`)
	w.expect("POST /send", `{}`, `400 refused {"error":{"type":"api_error","code":"invalid",.*"message":"Not done`, "X-Stripe-Client-User-Agent", "{}")
}

func TestA307ToAResultIsNoProofThatNothingRan(t *testing.T) {
	w := newWorld(t, strings.Replace(tickets(""), `"routes": {`, `"routes": {"POST /send": {"subject": "mail"}, `, 1))
	actAndRedirect := func(location string) {
		w.onNext(func(to http.ResponseWriter, act func() object) {
			act()
			redirecting(307, location)(to, nil)
		})
	}
	actAndRedirect("/all/tickets")
	w.expect("POST /tickets", `{"case": 1}`, `200 done`)
	for i, location := range []string{"/mails/17", "/thanks", "/send?sent=17"} {
		actAndRedirect(location)
		w.expect("POST /send", `{}`, `504 unknown`, "Intentledger-Task", fmt.Sprint(w.name, i))
	}
}

func TestMaskingSpoilsNoAnswerAndNoCancel(t *testing.T) {
	w := newWorld(t, `"credentials": {"header.Authorization": "{env.API_ACCOUNT}:{env.API_KEY}", "query.key": "10002345"},
		"routes": {"POST /tickets": {"subject": "{body.case}", "done": [{"path": "id"}], `+deletes+`}}`)
	w.onNext(answering(201, `{"id": "wayfarer-1", "number": 10002345}`))
	w.expect("POST /tickets", `{"case": 1}`, `201 done {"id": "wayfarer-1", "number": 10002345}`)
	w.onNext(answering(201, `{"id": "file-secret-2"}`))
	w.expect("POST /tickets", `{"case": 2}`, `201 done {"id": "REDACTED-2"}`)
	w.expect("DELETE /tickets/REDACTED-2", ``, `409 refused .*kept`)
}
