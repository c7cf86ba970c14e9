package metrics

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"intentledger/internal/server/chores"
	"intentledger/internal/server/tally"
)

func of(v *tally.Vitals) *Metrics { return New(func(done func(*tally.Vitals)) { done(v) }) }

func scrapeAs(m *Metrics, viewer string) string {
	w := httptest.NewRecorder()
	m.Scrape(w, httptest.NewRequest(http.MethodGet, "/metrics", nil), viewer, func(namespace string) bool { return namespace == viewer })
	return w.Body.String()
}

func TestProvidersAreCappedAndKeepTheirSeries(t *testing.T) {
	v := &tally.Vitals{Providers: map[chores.Provider]tally.Backlog{{Namespace: "b", Name: "secret"}: {Claims: 1000}}}
	for i := range maxProviders + 50 {
		v.Providers[chores.Provider{Namespace: "a", Name: fmt.Sprint("p", i)}] = tally.Backlog{Claims: 1}
	}
	m := of(v)
	for _, rest := range []int{1050, 1057} {
		text := scrapeAs(m, "a")
		if got := strings.Count(text, "\nintentledger_provider_claims_waiting{"); got != maxProviders+1 {
			t.Errorf("%d series", got)
		}
		if want := fmt.Sprintf(`provider_claims_waiting{ledger_namespace="",provider=""} %d`, rest); !strings.Contains(text, want) {
			t.Errorf("no %s", want)
		}
		if strings.Contains(text, "secret") {
			t.Error("another namespace's provider is named")
		}
		v.Providers[chores.Provider{Namespace: "a", Name: "late"}] = tally.Backlog{Claims: 7}
	}
	if !strings.Contains(scrapeAs(m, "b"), `provider="secret"} 1000`) {
		t.Error("one namespace's providers crowd out another's")
	}
}

func probe(m *Metrics, path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	m.Ready(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

func ready(m *Metrics) *httptest.ResponseRecorder { return probe(m, "/readyz") }

func TestReadiness(t *testing.T) {
	for want, v := range map[string]*tally.Vitals{
		"ok":             {Member: true, Held: 3, Leaderless: 2},
		"no cluster":     {},
		"disk hangs":     {Member: true, DiskStalled: true},
		"being rebuilt":  {Member: true, Held: 3, Rebuilding: true},
		"is stuck":       {Member: true, Held: 3, ShardStuck: true},
		"reaches none":   {Member: true, Stranded: true},
		"knows a leader": {Member: true, Held: 3, Leaderless: 3},
	} {
		for _, path := range []string{"/readyz", "/readyz?whole"} {
			if w := probe(of(v), path); !strings.Contains(w.Body.String(), want) || (w.Code == http.StatusOK) != (want == "ok") {
				t.Errorf("%s: want %q, got %d %s", path, want, w.Code, w.Body)
			}
		}
	}
}

func TestANodeThatIsNotWholeTakesClientsAndLetsNoOtherStop(t *testing.T) {
	m := of(&tally.Vitals{Member: true, Held: 3, Recovering: true})
	if w := ready(m); w.Code != http.StatusOK {
		t.Errorf("for clients: %d %s", w.Code, w.Body)
	}
	if w := probe(m, "/readyz?whole"); w.Code != http.StatusServiceUnavailable || !strings.Contains(w.Body.String(), "not whole") {
		t.Errorf("for an eviction: %d %s", w.Code, w.Body)
	}
}

func TestABusyProviderHidesNoUnattendedChores(t *testing.T) {
	m := of(&tally.Vitals{Providers: map[chores.Provider]tally.Backlog{
		{Namespace: "b", Name: "busy"}:      {Chores: 5, BatchesOut: 1},
		{Namespace: "b", Name: "abandoned"}: {Chores: 3, Unattended: 3},
	}})
	if want := `provider_chores_unattended{ledger_namespace="",provider=""} 3`; !strings.Contains(scrapeAs(m, "a"), want) {
		t.Errorf("no %s", want)
	}
}

func TestAStuckLoopIsAskedOnceAndIsNotReady(t *testing.T) {
	asked := make(chan func(*tally.Vitals), 100)
	m := New(func(done func(*tally.Vitals)) { asked <- done })
	var callers sync.WaitGroup
	for range cap(asked) {
		callers.Go(func() {
			if w := ready(m); w.Code != http.StatusServiceUnavailable {
				t.Errorf("got %d", w.Code)
			}
		})
	}
	callers.Wait()
	if len(asked) != 1 {
		t.Errorf("the loop has %d questions", len(asked))
	}
}

func TestASampleIsNeverOlderThanItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := false
		m := New(func(done func(*tally.Vitals)) { done(&tally.Vitals{Member: member}) })
		for range 4 {
			if member = !member; (ready(m).Code == http.StatusOK) != member {
				t.Error("the answer is stale")
			}
			time.Sleep(2 * samplePause)
		}
	})
}
