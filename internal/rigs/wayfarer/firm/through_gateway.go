package firm

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/plan"
	"intentledger/internal/rigs/wayfarer/provider"
	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/rigs/wayfarer/workload"
)

// runThroughGateway is the stub that has no ledger code. It sends plain requests, and repeats those that fail.
func (a *attempt) runThroughGateway() {
	a.longest = report.Wait{From: a.due, To: a.due}
	a.began()
	a.think(func() {
		for i, w := range a.wants {
			if a.requestUntilAnswered(w, i) != nil {
				a.end(false)
				return
			}
		}
		a.end((&unprotected{attempt: a}).finishStep())
	})
}

func (a *attempt) bookingOf(w plan.Want, index int) (path string, body []byte) {
	b := booking{Trip: a.step.trip.task.name, Step: fmt.Sprint(a.step.id, "/", index), ID: a.step.id, Amount: w.Amount, Order: a.f.request(a.step, &order{Want: w})}
	if path, b.Item = "items", w.Intent.First; w.Intent.Nights > 0 {
		path, b.Item = "stays", 0
		b.From, b.Until = client.Date(w.Intent.First).Format(time.DateOnly), client.Date(w.Intent.First+w.Intent.Nights).Format(time.DateOnly)
	}
	body, _ = json.Marshal(b) // It has only plain fields.
	return fmt.Sprint("/p", w.Provider, "/", path), body
}

// requestUntilAnswered goes on to the next gateway after each failure. It uses whatever it is told stands in its slot.
func (a *attempt) requestUntilAnswered(w plan.Want, index int) error {
	path, body := a.bookingOf(w, index)
	a.samples = append(a.samples, report.Sample{})
	sample, d := &a.samples[len(a.samples)-1], a.dice.Fork(forWorker, uint64(index))
	for at, first := (spot{want: index}), d.Between(0, a.f.w.Gateways-1); !a.f.stopped.Load(); at.call++ {
		if err := a.pass(workload.AfterClaim, at); err != nil {
			return err
		}
		res, err := a.post(a.f.gateways.url(first+at.call)+path, body, sample)
		if err := a.pass(workload.AfterCall, at); err != nil {
			return err
		}
		switch {
		case err != nil: // The gateway is dead, so another is tried at once.
			if at.call >= a.f.w.Gateways {
				a.backOff(at, err, sample)
			}
		case res.status == http.StatusOK, res.status == http.StatusConflict && res.Error == "differs":
			a.record(audit.Event{What: audit.Saw, Token: audit.TokenOf(res.token), State: audit.Committed})
			a.record(audit.Event{What: audit.Relied, Intent: w.Intent})
			a.f.counts.commits.Add(1)
			return a.pass(workload.AfterCommit, at)
		case res.status == http.StatusTooManyRequests:
			a.backOff(at, provider.ErrBusy, sample)
		case res.status == http.StatusForbidden, res.status >= http.StatusBadGateway:
			a.backOff(at, provider.ErrFailed, sample)
		default:
			a.f.surprise(fmt.Errorf("step %s of %s: HTTP %d: %s", a.step.id, a.step.trip.task.name, res.status, res.Message))
			a.backOff(at, provider.ErrFailed, sample)
		}
	}
	return client.ErrClosed
}

type gatewayAnswer struct {
	status         int
	token          string
	Error, Message string
}

// post adds the ledger's part of the time to the sample. As with the SDK, the check of a call that has failed is no part of that.
func (a *attempt) post(url string, body []byte, sample *report.Sample) (answer gatewayAnswer, _ error) {
	id, seen, sent := rand.Text(), new(visitor), a.f.Now()
	a.f.gateways.visits.Store(id, seen)
	defer func() {
		a.f.gateways.visits.Delete(id)
		wait := report.Wait{For: a.f.Now() - sent, From: sent, To: a.f.Now()}
		if v := seen.Load(); v != nil {
			if wait.For -= v.to - v.from; v.err != nil {
				wait.For = v.from - sent
			}
			sample.Called, sample.Provider = true, report.Wait{For: sample.Provider.For + v.queued, From: v.from, To: v.from + v.queued}
		}
		if sample.Ledger.For += wait.For; wait.For > a.longest.For {
			a.longest = wait
		}
	}()
	req, err := http.NewRequest(http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return answer, err
	}
	req.Header.Set("X-Request-Id", id)
	res, err := a.f.gateways.agents.Do(req)
	if err != nil {
		return answer, err
	}
	defer res.Body.Close()
	text, err := io.ReadAll(res.Body)
	_ = json.Unmarshal(text, &answer) // Only the gateway's own answers have these fields.
	answer.status, answer.token = res.StatusCode, res.Header.Get("Intentledger-Token")
	return answer, err
}
