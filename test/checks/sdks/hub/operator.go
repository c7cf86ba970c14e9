package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"log"
	"math/rand"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	nodes     []string
	web       *http.Client
	requests  atomic.Int64
	calledOff sync.Map // The tasks that were closed with a cancel.
)

func connect() {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(os.Getenv("INTENTLEDGER_CA"))))
	nodes = strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ",")
	web = &http.Client{Timeout: 8 * time.Second, Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 128, TLSHandshakeTimeout: 2 * time.Second}}
}

// ask sends one request of the JSON API. The failure is a refusal's reason, an error's code, or "net".
func ask(node, method string, q M) (answer M, failure string) {
	request := must(http.NewRequest(http.MethodPost, "https://"+node+"/intentledger.v1."+method, bytes.NewReader(must(json.Marshal(q)))))
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+os.Getenv("INTENTLEDGER_KEY"))
	response, err := web.Do(request)
	if err != nil {
		return nil, "net"
	}
	defer response.Body.Close()
	switch {
	case json.NewDecoder(response.Body).Decode(&answer) != nil:
		return nil, "net"
	case response.StatusCode == http.StatusOK:
		return answer, ""
	case text(answer, "code") == "failed_precondition":
		failure, _, _ = strings.Cut(text(answer, "message"), ":")
		return nil, failure
	}
	return nil, text(answer, "code")
}

func insist(method string, q M, tries int) (answer M, failure string) {
	for range tries {
		answer, failure = ask(nodes[rand.Intn(len(nodes))], method, q)
		if !slices.Contains([]string{"net", "unavailable", "resource_exhausted", "unauthenticated"}, failure) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return answer, failure
}

func setProviders() {
	for name, bound := range boundsMs {
		settings := M{"name": name, "capacity": 2000}
		if bound > 0 {
			settings["late_call_bound_ms"] = bound
		}
		if name == "mail" {
			settings["if_unknown"] = "IF_UNKNOWN_ASSUME_DONE"
		}
		if _, failure := insist("Ledger/SetProvider", settings, 50); failure != "" {
			log.Fatal("SetProvider: ", failure)
		}
	}
}

func closeTask(t *task, cancel bool, retentionMs int, after time.Duration) {
	time.Sleep(after)
	if cancel {
		calledOff.Store(t.name, true)
	}
	id := fmt.Sprint("hub.", requests.Add(1))
	record(M{"k": "inv", "id": id, "op": "close", "task": t.name, "cancel": cancel, "retention": retentionMs, "w": "hub"})
	_, failure := insist("Review/CloseTask", M{"task": t.name, "cancel": cancel, "note": "test", "retention_ms": retentionMs}, 3000)
	record(M{"k": "ret", "id": id, "err": failure})
	t.steps[0].redeliver(between(0, 1))
	t.steps[1].redeliver(between(15, 60))
}

func stateOf(claim M) string { return strings.TrimPrefix(text(claim, "state"), "CLAIM_STATE_") }

// reader reads at one node, whichever side of a cut it is on.
func reader(node string) {
	for ; !quiet.Load(); time.Sleep(60 * time.Millisecond) {
		queue.Lock()
		if n := len(queue.tasks); n > 0 {
			go read(node, queue.tasks[n-1-rand.Intn(min(n, []int{20, 100, 1000, n}[rand.Intn(4)]))].name)
		}
		queue.Unlock()
	}
}

func read(node, task string) {
	id := fmt.Sprint("hub.", requests.Add(1))
	record(M{"k": "inv", "id": id, "op": "read", "task": task, "w": "hub", "node": node})
	answer, failure := ask(node, "Ledger/ListEffects", M{"task": task})
	if failure == "CLOSED" {
		failure = "taskclosed"
	}
	effects := [][]any{}
	for _, effect := range objects(answer, "effects") {
		claim := object(effect, "claim")
		effects = append(effects, []any{claim["token"], strings.ToLower(stateOf(claim))})
	}
	record(M{"k": "ret", "id": id, "err": failure, "v": effects})
}

func waiting() (all []M, whole bool) {
	whole = true
	for name := range boundsMs {
		answer, failure := insist("Review/ListWaiting", M{"provider": name, "limit": 1000}, 3)
		all = append(all, objects(answer, "claims")...)
		whole = whole && failure == "" && answer["unreached"] == nil
	}
	return all, whole
}

// noCheckDecides is true of the claims in doubt that the manual leaves to a person.
func noCheckDecides(claim M) bool {
	_, cancelled := calledOff.Load(text(claim, "task"))
	provider := text(claim, "provider")
	return provider == "opaque" || provider == "mail" || provider == "desk" ||
		provider == "idem" && claim["searchOnly"] == true && cancelled ||
		boundsMs[provider] > 0 && claim["tokenUnread"] == true
}

// person stops a caller by barring its token, and then settles the claim. It also undoes duplicates.
func person() {
	for range time.Tick(2 * time.Second) {
		var wg sync.WaitGroup
		all, _ := waiting()
		for _, w := range all {
			claim := object(w, "claim")
			token := text(claim, "token")
			finding := M{"task": claim["task"], "token": token, "manual": true, "note": "looked"}
			switch {
			case stateOf(claim) == "IN_DOUBT" && noCheckDecides(claim):
				finding["outcome"] = "OUTCOME_BARRED"
				if code, receipt := look(token, true, true); code == 200 {
					finding["outcome"], finding["receipt"] = "OUTCOME_EXISTS", must(json.Marshal(receipt))
				}
			case stateOf(claim) == "DUPLICATE":
				_, answer := undo(token, true)
				finding["outcome"], finding["amount"] = "OUTCOME_CANCELLED", answer["fee"]
			default:
				continue
			}
			record(M{"k": "person", "task": claim["task"], "token": token, "p": claim["provider"], "state": stateOf(claim)})
			wg.Go(func() { insist("Ledger/Settle", M{"findings": []M{finding}}, 2) })
		}
		wg.Wait()
	}
}
