package firm

import (
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"intentledger/client"
	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/provider"
)

// booking is the body of a stub's request. Its provider reads only Order, and the gateway only the rest.
type booking struct {
	Trip   string                              `json:"trip"`
	Step   string                              `json:"step"`
	Item   int64                               `json:"item,omitempty"`
	From   string                              `json:"from,omitempty"`
	Until  string                              `json:"until,omitempty"`
	Amount int64                               `json:"amount"`
	ID     struct{ Trip, Agent, Index uint32 } `json:"id"`
	Order  []byte                              `json:"order"`
}

type confirmation struct {
	Receipt []byte `json:"receipt"`
}

// A visit is what the provider knows of one request of a stub's, so that its time is not counted as the ledger's.
type visit struct {
	from, to, queued time.Duration
	err              error
}

type visitor = atomic.Pointer[visit]

// providerAPIs serves the providers to the gateways, each under its index.
func (f *Firm) providerAPIs() http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(index int, r *http.Request) ([]byte, error)) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			index, _ := strconv.Atoi(r.PathValue("index"))
			switch receipt, err := serve(index, r); {
			case errors.Is(err, errNotFound):
				w.WriteHeader(http.StatusNotFound)
			case errors.Is(err, provider.ErrBarred):
				w.WriteHeader(http.StatusForbidden)
			case errors.Is(err, provider.ErrBusy):
				w.WriteHeader(http.StatusTooManyRequests)
			case err != nil:
				w.WriteHeader(http.StatusInternalServerError)
			default:
				_ = json.NewEncoder(w).Encode(confirmation{receipt}) // The gateway may have died.
			}
		})
	}
	handle("POST /{index}/stays", f.serveCall)
	handle("POST /{index}/items", f.serveCall)
	handle("GET /{index}/effects/{token}", func(index int, r *http.Request) ([]byte, error) {
		found, err := f.providers[index].Find([]string{r.PathValue("token")}, f.luck())
		if err != nil {
			return nil, err
		} else if len(found[0]) == 0 {
			return nil, errNotFound
		}
		return found[0][0].Receipt, nil
	})
	handle("POST /{index}/cancel", func(index int, r *http.Request) ([]byte, error) {
		var c confirmation
		if err := json.NewDecoder(r.Body).Decode(&c); err != nil {
			return nil, err
		}
		return nil, f.undo(index, &client.Claim{Receipt: c.Receipt})
	})
	return mux
}

var errNotFound = errors.New("there is no effect under the token")

func (f *Firm) serveCall(index int, r *http.Request) ([]byte, error) {
	var b booking
	if err := json.NewDecoder(r.Body).Decode(&b); err != nil {
		return nil, err
	}
	token, v := r.Header.Get("Idempotency-Key"), visit{from: f.Now()}
	// Nobody here sees the gateway's commit. It may land at any time from now on, or never.
	task, _ := f.taskNumber(b.Trip)
	f.audit.Record(task, audit.Event{What: audit.Commit, Outcome: audit.Unknown, Since: v.from, At: v.from, Step: b.ID, Token: audit.TokenOf(token)})
	var effect provider.Effect
	effect, v.queued, v.err = f.place(index, token, b.Order, granted{}, false, f.luck())
	if caller, waits := f.gateways.visits.Load(r.Header.Get("X-Request-Id")); waits {
		v.to = f.Now()
		caller.(*visitor).Store(&v)
	}
	return effect.Receipt, v.err
}

// unwrap gives a claim that a gateway made the provider's own request and receipt, and no epoch, which no stub has seen.
func unwrap(c *client.Claim) {
	var request struct{ JSON booking }
	var receipt confirmation
	_, _ = json.Unmarshal(c.Request, &request), json.Unmarshal(c.Receipt, &receipt) // What is garbled then matches no booking.
	c.Request, c.Receipt, c.CommitEpoch = request.JSON.Order, receipt.Receipt, 0
}
