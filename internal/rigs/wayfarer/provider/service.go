package provider

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/workload"
)

// ServiceHelp documents the HTTP service.
const ServiceHelp = `Bodies are JSON. An error's body is {"error": "..."}.

  POST /providers/NAME/call    {"token": "T", "request": ANY}
      200 {"id": "64"}         it acted; an idempotent provider repeats its first answer
      409                      the token is barred: it did not act, and never will
      429                      busy: it did not act
      500                      it may have acted, or may yet
  POST /providers/NAME/check   {"tokens": ["T"]}          fencing and lookup only
      200 {"results": [{"token": "T", "outcome": "exists", "ids": ["64"]}]}
                               or the outcome "barred" (fencing) or "absent" (lookup)
  POST /providers/NAME/cancel  {"id": "64"}
      200 {}                   undone; safe to repeat
  GET  /records
      200 {"effects": [{"provider": "NAME", "id": "64", "token": "T", "request": ANY,
                        "acted_ms": 12.5, "cancelled_ms": null, "standing": true}],
           "requests": {"NAME": {"calls": 1, "checks": 0, "cancels": 0}}}
                               effects in the order in which they were made

"request" is optional and is only recorded. A check or cancel may answer 429 or 500 too.
Bad input is 400, an unknown provider 404. A body may be 2 MiB.
`

const maxBody = 2 << 20

// Record is an effect as GET /records shows it.
type Record struct {
	Provider    string          `json:"provider"`
	ID          string          `json:"id"`
	Token       string          `json:"token"`
	Request     json.RawMessage `json:"request"`
	ActedMs     float64         `json:"acted_ms"`
	CancelledMs *float64        `json:"cancelled_ms"`
	Standing    bool            `json:"standing"`
}

// Records is the body of GET /records.
type Records struct {
	Effects  []Record            `json:"effects"`
	Requests map[string]Requests `json:"requests"`
}

type service struct {
	seed      dice.Dice
	served    atomic.Uint64
	started   time.Time
	providers map[string]*Provider

	mu      sync.Mutex
	records []Record
	places  map[effectKey]int
}

type effectKey struct {
	provider string
	id       ID
}

// Service serves providers over HTTP, as ServiceHelp describes.
func Service(specs []workload.Provider, seed dice.Dice) http.Handler {
	s := &service{seed: seed, started: time.Now(), providers: map[string]*Provider{}, records: []Record{}, places: map[effectKey]int{}}
	for _, spec := range specs {
		s.providers[spec.Name] = New(spec, seed, func(_ uint32, id ID) {
			s.mu.Lock()
			defer s.mu.Unlock()
			r := &s.records[s.places[effectKey{spec.Name, id}]]
			r.CancelledMs, r.Standing = new(s.nowMs()), false
		})
	}
	mux := http.NewServeMux()
	mux.Handle("POST /providers/{name}/call", endpoint(s, s.call))
	mux.Handle("POST /providers/{name}/check", endpoint(s, check))
	mux.Handle("POST /providers/{name}/cancel", endpoint(s, cancel))
	mux.HandleFunc("GET /records", s.list)
	return http.NewCrossOriginProtection().Handler(mux)
}

func (s *service) nowMs() float64 { return time.Since(s.started).Seconds() * 1000 }

type fields = map[string]any

func endpoint[In any](s *service, serve func(*Provider, In, dice.Dice) (fields, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		p := s.providers[r.PathValue("name")]
		if p == nil {
			reply(w, http.StatusNotFound, fields{"error": fmt.Sprintf("no provider is named %q", r.PathValue("name"))})
			return
		}
		var in In
		dec := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBody))
		dec.DisallowUnknownFields()
		if err := dec.Decode(&in); err != nil {
			reply(w, http.StatusBadRequest, fields{"error": err.Error()})
			return
		}
		out, err := serve(p, in, s.seed.Fork(s.served.Add(1)))
		if err != nil {
			out = fields{"error": err.Error()}
		}
		reply(w, status(err), out)
	}
}

func status(err error) int {
	switch {
	case err == nil:
		return http.StatusOK
	case errors.Is(err, ErrInvalid):
		return http.StatusBadRequest
	case errors.Is(err, ErrBarred):
		return http.StatusConflict
	case errors.Is(err, ErrBusy):
		return http.StatusTooManyRequests
	}
	return http.StatusInternalServerError
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // The caller may have died.
}

func (id ID) String() string { return strconv.FormatUint(uint64(id), 10) }

type callBody struct {
	Token   string
	Request json.RawMessage
}

func (s *service) call(p *Provider, in callBody, luck dice.Dice) (fields, error) {
	if in.Token == "" {
		return nil, fmt.Errorf("%w: token is needed", ErrInvalid)
	}
	effect, _, err := p.Place(Order{Token: in.Token, Acted: func(e Effect) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.places[effectKey{p.Name, e.ID}] = len(s.records)
		s.records = append(s.records, Record{p.Name, e.ID.String(), in.Token, in.Request, s.nowMs(), nil, true})
	}}, luck)
	return fields{"id": effect.ID.String()}, err
}

func check(p *Provider, in struct{ Tokens []string }, luck dice.Dice) (fields, error) {
	found, err := p.Find(in.Tokens, luck)
	results := []fields{}
	for i, effects := range found {
		outcome, ids := "absent", []string{}
		if p.Kind == workload.Fencing {
			outcome = "barred"
		}
		for _, e := range effects {
			outcome, ids = "exists", append(ids, e.ID.String())
		}
		results = append(results, fields{"token": in.Tokens[i], "outcome": outcome, "ids": ids})
	}
	return fields{"results": results}, err
}

func cancel(p *Provider, in struct{ ID string }, luck dice.Dice) (fields, error) {
	id, err := strconv.ParseUint(in.ID, 10, 64)
	if err != nil {
		return nil, fmt.Errorf("%w: id %q is not one that a call or check returned", ErrInvalid, in.ID)
	}
	return fields{}, p.Cancel(ID(id), luck)
}

func (s *service) list(w http.ResponseWriter, _ *http.Request) {
	s.mu.Lock()
	out := Records{slices.Clone(s.records), map[string]Requests{}}
	s.mu.Unlock()
	for name, p := range s.providers {
		out.Requests[name] = p.Requests()
	}
	reply(w, http.StatusOK, out)
}
