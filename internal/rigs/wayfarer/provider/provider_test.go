package provider_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/rigs/wayfarer/workload"
)

// shop is a provider with a count of what stands there.
type shop struct {
	*provider.Provider
	standing atomic.Int64
}

func specs(t *testing.T, list string) []workload.Provider {
	t.Helper()
	w, err := workload.Parse([]byte(`{"providers": [` + list + `]}`))
	if err != nil {
		t.Fatal(err)
	}
	return w.Providers
}

func open(t *testing.T, spec string) *shop {
	s := &shop{}
	s.Provider = provider.New(specs(t, spec)[0], 1, func(uint32, provider.ID) { s.standing.Add(-1) })
	return s
}

func (s *shop) call(token string) (provider.Effect, time.Duration, error) {
	return s.Place(provider.Order{Token: token, ResultBytes: 100, Acted: func(provider.Effect) { s.standing.Add(1) }}, 7)
}

func (s *shop) expect(t *testing.T, token string, want error, standing int64) provider.Effect {
	t.Helper()
	effect, _, err := s.call(token)
	if !errors.Is(err, want) || s.standing.Load() != standing {
		t.Fatalf("call %s: %v with %d standing, want %v with %d", token, err, s.standing.Load(), want, standing)
	}
	return effect
}

func (s *shop) found(t *testing.T, token string, want int) {
	t.Helper()
	if found, err := s.Find([]string{token}, 1); err != nil || len(found[0]) != want {
		t.Fatalf("check %s: %v, %v; want %d effects", token, found, err, want)
	}
}

func TestFencingFindsOrBars(t *testing.T) {
	s := open(t, `{}`)
	s.expect(t, "A", nil, 1)
	s.found(t, "A", 1)
	s.expect(t, "A", nil, 2)
	s.found(t, "A", 2)
	s.found(t, "B", 0)
	s.expect(t, "B", provider.ErrBarred, 2)
	if _, err := s.Find([]string{"C", "D"}, 1); !errors.Is(err, provider.ErrInvalid) {
		t.Errorf("a check above the batch size: %v", err)
	}
}

func TestAPendingEffectIsDecidedUnlessCancelled(t *testing.T) {
	for fails, want := range map[string]provider.Status{"0": provider.Final, "1": provider.Ended} {
		synctest.Test(t, func(t *testing.T) {
			s := open(t, `{"kind": "idempotent", "pending": 1, "pending_ms": 500, "pending_fails": `+fails+`}`)
			decided := make(chan provider.Effect, 3)
			call := func(token string) provider.Effect {
				effect, _, _ := s.Place(provider.Order{Token: token, Acted: func(provider.Effect) {}, Decided: func(e provider.Effect) { decided <- e }}, 7)
				return effect
			}
			kept, cancelled := call("A"), call("B")
			if err := s.Cancel(cancelled.ID, 1); err != nil || kept.Status != provider.Pending || call("A").Status != provider.Pending || s.Pending() == 0 {
				t.Fatalf("before the result: %v, %+v, %d may yet act", err, kept, s.Pending())
			}
			time.Sleep(time.Second)
			if e := <-decided; e.ID != kept.ID || e.Status != want || len(decided) > 0 || call("A").Status != want || s.Pending() != 0 {
				t.Errorf("after it: %+v and %d more, want status %d", e, len(decided), want)
			}
		})
	}
}

func TestIdempotentRepeatsEvenAfterCancel(t *testing.T) {
	s := open(t, `{"kind": "idempotent"}`)
	first := s.expect(t, "A", nil, 1)
	for range 2 {
		if err := s.Cancel(provider.ReceiptID(first.Receipt), 1); err != nil {
			t.Fatal(err)
		}
	}
	if again := s.expect(t, "A", nil, 0); len(first.Receipt) != 100 || !bytes.Equal(again.Receipt, first.Receipt) {
		t.Errorf("receipts differ: %x, %x", first.Receipt, again.Receipt)
	}
	if _, err := s.Find([]string{"A"}, 1); !errors.Is(err, provider.ErrInvalid) {
		t.Errorf("check: %v", err)
	}
}

func TestLookupLagsAndBarsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, `{"kind": "lookup", "lag_ms": 500}`)
		s.found(t, "A", 0)
		s.expect(t, "A", nil, 1)
		s.found(t, "A", 0)
		time.Sleep(500 * time.Millisecond)
		s.found(t, "A", 1)
	})
}

func TestErrors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		open(t, `{"fail_before": 1}`).expect(t, "A", provider.ErrFailed, 0)
		open(t, `{"fail_after": 1}`).expect(t, "A", provider.ErrFailed, 1)

		s := open(t, `{"delay": 1}`)
		s.expect(t, "A", provider.ErrFailed, 0)
		s.expect(t, "B", provider.ErrFailed, 0)
		s.found(t, "B", 0)
		if s.Pending() != 2 {
			t.Errorf("%d calls pending, want 2", s.Pending())
		}
		time.Sleep(2 * time.Second)
		s.found(t, "A", 1)
		s.found(t, "B", 0)

		s.Calm()
		s.Outage(time.Second)
		s.expect(t, "C", provider.ErrFailed, 1)
		time.Sleep(2 * time.Second)
		s.expect(t, "C", nil, 2)
	})
}

func TestCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := open(t, `{"capacity": 1, "call_ms": 100}`)
		waits := make([]time.Duration, 3)
		for i := range waits {
			go func() { _, waits[i], _ = s.call("A") }()
			synctest.Wait()
		}
		time.Sleep(51 * time.Millisecond)
		if s.standing.Load() != 1 {
			t.Errorf("%d effects halfway through the first call", s.standing.Load())
		}
		time.Sleep(time.Second)
		synctest.Wait()
		if !slices.Equal(waits, []time.Duration{0, 100 * time.Millisecond, 200 * time.Millisecond}) {
			t.Errorf("waits in line: %v", waits)
		}

		s = open(t, `{"capacity": 1, "call_ms": 100, "when_full": "refuse"}`)
		go func() { _, _, _ = s.call("A") }()
		synctest.Wait()
		s.expect(t, "B", provider.ErrBusy, 0)
		time.Sleep(time.Second)
	})
}

func TestService(t *testing.T) {
	service := provider.Service(specs(t, `{"name": "air", "batch": 2}`), 1)
	send := func(method, path, body string, status int, want string) []byte {
		t.Helper()
		w := httptest.NewRecorder()
		service.ServeHTTP(w, httptest.NewRequest(method, path, strings.NewReader(body)))
		if w.Code != status || !strings.Contains(w.Body.String(), want) {
			t.Fatalf("%s %s: %d %s; want %d with %s", path, body, w.Code, w.Body, status, want)
		}
		return w.Body.Bytes()
	}
	id := send("POST", "/providers/air/call", `{"token": "A", "request": {"seat": 3}}`, http.StatusOK, `"id"`)
	send("POST", "/providers/air/check", `{"tokens": ["A", "B"]}`, http.StatusOK, `"outcome":"barred","token":"B"`)
	send("POST", "/providers/air/call", `{"token": "B"}`, http.StatusConflict, "barred")
	send("POST", "/providers/air/call", `{"tokn": "B"}`, http.StatusBadRequest, "tokn")
	send("POST", "/providers/sea/call", `{"token": "B"}`, http.StatusNotFound, "sea")
	send("POST", "/providers/air/cancel", `{"id": "9999"}`, http.StatusBadRequest, "9999")
	send("GET", "/records", "", http.StatusOK, `"standing":true`)
	send("POST", "/providers/air/cancel", string(id), http.StatusOK, "{}")

	var records provider.Records
	if err := json.Unmarshal(send("GET", "/records", "", http.StatusOK, `"request":{"seat":3}`), &records); err != nil {
		t.Fatal(err)
	}
	if e := records.Effects; len(e) != 1 || e[0].Standing || e[0].CancelledMs == nil || records.Requests["air"].Calls != 2 {
		t.Errorf("records: %+v", records)
	}
}
