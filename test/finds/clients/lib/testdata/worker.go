// As ../worker.py. Its folder keeps it out of the module's builds.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/client/sendonce"
)

type fields = map[string]any

type intent struct {
	Kind, Subject string
	Span          []int64
}

type call struct {
	Intent                                          intent
	Needs                                           []intent
	Provider, Purpose, What, Key, Of, Budget, Pause string
	Amount                                          any
	IfDiffers                                       string `json:"if_differs"`
	ReleasesRest                                    bool   `json:"releases_rest"`
	Caught, Dies                                    bool
	Guard                                           string
	Cancel                                          *int
}

type job struct {
	ID                   int
	Task, Step, Approval string
	Calls                []call
	Lease, Patience      time.Duration
	Takeover             bool
	Together             bool // Its calls run in parallel.
	Turn                 bool // Its calls are one turn.
}

var (
	web      = &http.Client{Transport: sendonce.NewTransport(nil)}
	errNo    = errors.New("the provider said no")
	policies = map[string]client.Policy{"keep": client.Keep, "replace": client.Replace, "swap": client.Swap, "keep_or_swap": client.KeepOrSwap}
	purposes = map[string]client.Purpose{
		"book": client.Book, "charge": client.Charge, "hold": client.Hold,
		"capture": client.Capture, "release": client.Release, "add": client.Add, "refund": client.Refund,
	}
)

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func encode(v any) []byte {
	data, err := json.Marshal(v)
	must(err)
	return data
}

func post(ctx context.Context, verb string, body fields) (receipt []byte, found bool, err error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, os.Getenv("SHOP")+"/"+verb, bytes.NewReader(encode(body)))
	must(err)
	res, err := web.Do(req)
	if err != nil {
		return nil, false, err
	}
	defer res.Body.Close()
	var answer fields
	err = json.NewDecoder(res.Body).Decode(&answer)
	return encode(answer), answer["id"] != nil, err
}

func send(ctx context.Context, request, saleReceipt []byte, body fields) ([]byte, error) {
	var sale struct{ ID string }
	_ = json.Unmarshal(saleReceipt, &sale)
	must(json.Unmarshal(request, &body))
	body["sale"] = sale.ID
	receipt, made, err := post(ctx, "act", body)
	if err == nil && !made {
		err = errNo
	}
	return receipt, err
}

func repeat(ctx context.Context, c *client.Claim) ([]byte, error) {
	purpose := strings.ToLower(strings.TrimPrefix(c.Part.Purpose.String(), "PURPOSE_"))
	body := fields{"token": c.Token, "purpose": purpose, "amount": c.Amount, "key": c.Part.Key}
	receipt, err := send(ctx, c.Request, (&client.Grant{Amended: c.Amended}).SaleReceipt(), body)
	if errors.Is(err, errNo) {
		err = checks.ErrBarred
	}
	return receipt, err
}

func search(verb string) checks.Search {
	return func(ctx context.Context, c *client.Claim) ([]byte, bool, error) {
		return post(ctx, verb, fields{"token": c.Token})
	}
}

func (i intent) wire() *client.Intent {
	wire := &client.Intent{Kind: i.Kind, Subject: i.Subject}
	if i.Span != nil {
		wire.Span = &client.Span{From: i.Span[0], To: i.Span[1]}
	}
	return wire
}

func (c call) effect(trip string) client.Effect {
	request := encode(fields{"trip": trip, "what": c.What})
	e := client.Effect{
		Intent: c.Intent.wire(), Provider: c.Provider, Purpose: purposes[c.Purpose], Currency: "usd", Key: c.Key, Of: c.Of,
		Budget: c.Budget, IfDiffers: policies[c.IfDiffers], ReleasesRest: c.ReleasesRest, Request: request,
	}
	for _, need := range c.Needs {
		e.Needs = append(e.Needs, client.NeedIntent(need.wire()))
	}
	switch amount := c.Amount.(type) {
	case float64:
		e.Amount = int64(amount)
	case string:
		e.Request, e.Price = nil, func(b client.Basis) ([]byte, int64, error) {
			total, err := b.Total()
			return request, total, err
		}
	}
	e.Call = func(ctx context.Context, g *client.Grant) ([]byte, error) {
		token, err := g.ReadToken()
		if err != nil {
			return nil, err
		}
		receipt, err := send(ctx, request, g.SaleReceipt(), fields{"token": token, "purpose": c.Purpose, "amount": g.Amount, "key": c.Key})
		if errors.Is(err, errNo) {
			err = client.Declined(err)
		}
		return receipt, err
	}
	return e
}

// together gives each call's approval, which is empty if it did not pause.
func (j job) together(ctx context.Context, a *client.Attempt) ([]string, error) {
	approvals, errs := make([]string, len(j.Calls)), make([]error, len(j.Calls))
	var all sync.WaitGroup
	for i, c := range j.Calls {
		e := c.effect(j.Task)
		if c.Guard != "" && j.Approval == "" {
			e.Before = func(ctx context.Context) (err error) {
				approvals[i], err = a.Pause(ctx, c.Guard)
				return err
			}
		}
		all.Go(func() { _, errs[i] = a.Perform(ctx, e) })
	}
	all.Wait()
	return approvals, errors.Join(errs...)
}

func (j job) turn(ctx context.Context, a *client.Attempt) error {
	var calls []client.TurnCall
	for _, c := range j.Calls {
		calls = append(calls, client.TurnCall{Effect: new(c.effect(j.Task))})
	}
	results, err := a.PerformTurn(ctx, calls...)
	for _, result := range results {
		err = errors.Join(err, result.Err)
	}
	return err
}

func (j job) run(ctx context.Context, ledger *client.Client) {
	answer := fields{"id": j.ID}
	step := client.Step{Task: j.Task, Name: j.Step, Lease: j.Lease * time.Second, Patience: j.Patience * time.Second, Takeover: j.Takeover, Approval: j.Approval}
	result, err := ledger.Run(ctx, step, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		if j.Turn {
			return []byte("null"), j.turn(ctx, a)
		}
		if j.Together {
			approvals, err := j.together(ctx, a)
			answer["approvals"] = approvals
			return []byte("null"), err
		}
		pause := func(ctx context.Context, key string) (err error) {
			answer["approval"], err = a.Pause(ctx, key)
			return errors.Join(errors.New("paused"), err)
		}
		var receipts []json.RawMessage
		made := make([]client.Performed, len(j.Calls))
		for i, c := range j.Calls {
			var err error
			switch {
			case c.Dies:
				must(syscall.Kill(os.Getpid(), syscall.SIGKILL))
			case c.Pause != "":
				return nil, pause(ctx, c.Pause)
			case c.Cancel == nil:
				e := c.effect(j.Task)
				if c.Guard != "" && j.Approval == "" {
					e.Before = func(ctx context.Context) error { return pause(ctx, c.Guard) }
				}
				if made[i], err = a.Perform(ctx, e); err != nil {
					made[i] = client.Performed{}
				}
			case made[*c.Cancel].Claim != nil:
				_, err = a.Cancel(ctx, made[*c.Cancel].Token)
			}
			if err != nil && !c.Caught {
				return nil, err
			}
			receipts = append(receipts, made[i].GetReceipt())
		}
		return encode(receipts), nil
	})
	if answer["ok"] = err == nil; err == nil {
		answer["result"] = json.RawMessage(result)
	} else {
		answer["error"] = err.Error()
	}
	fmt.Printf("%s\n", encode(answer))
}

func main() {
	ctx := context.Background()
	ledger, err := client.New(client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ","), ObserveOnly: slices.Contains(os.Args, "observe")})
	must(err)
	defer ledger.Close()
	cancel := checks.Cancel(func(ctx context.Context, c *client.Claim) (int64, error) {
		_, _, err := post(ctx, "cancel", fields{"token": c.Part.Sale})
		return 0, err
	})
	for _, p := range []client.Provider{
		{Name: "hotel", Check: checks.Fencing(search("bar"))},
		{Name: "bank", Check: checks.Idempotent{KeyLifetime: 24 * time.Hour, Repeat: repeat, Search: search("find")}.Check},
		{Name: "air", Check: checks.Lookup(search("find")), LateCallBound: 8 * time.Second},
	} {
		p.Cancel, p.CancelsAmendments = cancel, true
		must(ledger.SetProvider(ctx, p))
		go func() { _ = ledger.Serve(ctx, p) }()
	}
	for jobs := json.NewDecoder(os.Stdin); jobs.More(); {
		var j job
		must(jobs.Decode(&j))
		go j.run(ctx, ledger)
	}
}
