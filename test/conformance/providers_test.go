package conformance

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"
)

// slowCheck is several of the chore timeouts that scenarios set.
const slowCheck = 3 * time.Second

// providers is the outside world of one scenario, and the record of what the SDK did to it.
type providers struct {
	t *testing.T

	mu            sync.Mutex
	check, cancel string
	counts        map[string]int    // Questions by kind.
	requests      map[string]string // By token, for every call.
	lastToken     map[string]string // By provider.
	barred        map[string]bool
	bookings      []*booking
	lastCall      fields // The question of the latest call.
	cancelKeys    map[string]bool
	heldCancels   []func()
	keyLife       time.Duration // After this, a repeat acts again. 0: never.
}

type booking struct {
	token, receipt string
	cancelled      bool
	pending, ended bool
	made           time.Time
}

func newProviders(t *testing.T) *providers {
	return &providers{t: t, counts: map[string]int{}, requests: map[string]string{}, lastToken: map[string]string{}, barred: map[string]bool{}, cancelKeys: map[string]bool{}}
}

// short undoes the prefix that keeps scenarios' providers apart.
func short(provider string) string { return provider[strings.LastIndex(provider, ".")+1:] }

func (w *providers) asked(p *process, r *request, q fields) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.counts[q.text("ask")]++
	token := q.text("token")
	switch q.text("ask") {
	case "work":
		p.answer(q, fields{})
	case "wait":
		r.hanged <- q
	case "call":
		if _, again := w.requests[token]; again || len(token) != 20 {
			w.t.Errorf("a call under the token %q, which was used before or is no token", token)
		}
		w.requests[token], w.lastToken[short(r.args.text("provider"))] = r.args.text("request"), token
		w.lastCall = q
		// The calls of a batch may each have an outcome of their own.
		outcomes := strings.Split(r.args.text("call"), ",")
		w.call(r, q, outcomes[min(r.calls, len(outcomes)-1)])
		r.calls++
	case "check", "cancel", "repeat":
		if sent, ok := w.requests[token]; ok && sent != q.text("request") {
			w.t.Errorf("a chore has the request %q, and its call had %q", q.text("request"), sent)
		}
		if sale, _, _ := strings.Cut(q.text("amended"), ","); q.text("ask") == "cancel" && sale != "" && w.requests[token] == "" {
			token = sale // Its last part was made outside.
		}
		if q.text("ask") == "cancel" {
			w.cancelKeys[q.text("key")] = true
		}
		answer := w.chore(q.text("ask"), short(q.text("provider")), token)
		if answer["outcome"] == "cancelled" {
			w.cancelChain(q.text("amended"))
		}
		switch send := func() { p.answer(q, answer) }; {
		case q.text("ask") == "cancel" && w.cancel == "hang":
			w.heldCancels = append(w.heldCancels, send)
		case w.check == "slow":
			time.AfterFunc(slowCheck, send)
		default:
			send()
		}
	}
}

// call needs w.mu.
func (w *providers) call(r *request, q fields, how string) {
	token := q.text("token")
	acts := how == "" || how == "ok" || how == "lost" || how == "act-hang" || how == "pending" || how == "oversized"
	if acts {
		w.book(short(r.args.text("provider")), token)
	}
	switch b := w.find(token); {
	case how == "hang" || how == "act-hang":
		r.hanged <- q
	case how == "error" || how == "lost":
		r.to.answer(q, fields{"error": "timed out"})
	case b == nil || how == "late-decline":
		r.to.answer(q, fields{"declined": true})
	case how == "oversized":
		r.to.answer(q, fields{"receipt": strings.Repeat("x", 1<<20+1)})
	case how == "pending":
		b.pending = true
		r.to.answer(q, fields{"receipt": b.receipt, "pending": true})
	case r.args["charge"] != nil:
		r.to.answer(q, fields{"receipt": b.receipt, "amount": r.args["charge"]})
	default:
		r.to.answer(q, fields{"receipt": b.receipt})
	}
}

// book acts once under a token, unless it is barred. It acts again once it has forgotten the token.
func (w *providers) book(provider, token string) {
	earlier := w.find(token)
	forgotten := earlier != nil && w.keyLife > 0 && time.Since(earlier.made) >= w.keyLife
	if !w.barred[token] && (earlier == nil || forgotten) {
		w.bookings = append(w.bookings, &booking{token: token, made: time.Now(), receipt: fmt.Sprint(provider, "-", len(w.bookings)+1)})
	}
}

func (w *providers) chore(kind, provider, token string) fields {
	if w.check == "unreachable" {
		return fields{"error": "429, before the key was looked at"}
	}
	if kind == "repeat" {
		w.book(provider, token)
	}
	switch b := w.find(token); {
	case kind == "repeat" && w.check == "stored-error":
		return fields{"error": "500, as stored under the key"}
	case kind == "cancel" && w.cancel == "keep":
		return fields{"outcome": "kept"}
	case kind == "cancel" && b == nil:
		w.t.Errorf("a cancellation of %s, which never acted", token)
		return fields{"outcome": "unknown"}
	case kind == "cancel":
		b.cancelled = true
		return fields{"outcome": "cancelled"}
	case w.check == "error":
		return fields{"error": "the provider is down"}
	case w.check == "unfit":
		return fields{"outcome": "cancelled"}
	case b != nil && b.ended:
		return fields{"outcome": "ended"}
	case b != nil && b.pending && w.check == "settled":
		return fields{"outcome": "confirmed", "receipt": b.receipt}
	case b != nil && b.pending && w.check == "bare":
		return fields{"outcome": "exists", "receipt": b.receipt + " as it is now"}
	case b != nil && b.pending:
		return fields{"outcome": "pending", "receipt": b.receipt}
	case b != nil:
		return fields{"outcome": "exists", "receipt": b.receipt}
	case w.check == "lookup":
		return fields{"outcome": "absent"}
	}
	w.barred[token] = true
	return fields{"outcome": "barred"}
}

// cancelChain undoes the effects that a cancelled amendment had changed. It needs w.mu.
func (w *providers) cancelChain(tokens string) {
	for token := range strings.FieldsFuncSeq(tokens, func(r rune) bool { return r == ',' }) {
		if b := w.find(token); b != nil { // A part that was made outside has no booking.
			b.cancelled = true
		}
	}
}

// end has an effect fail at its provider, which tells nobody.
func (w *providers) end(token string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	b := w.find(token)
	b.ended, b.cancelled = true, true
}

// tokenOf takes a receipt, or a provider's name for its last call.
func (w *providers) tokenOf(name string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range w.bookings {
		if b.receipt == name {
			return b.token
		}
	}
	return w.lastToken[name]
}

func (w *providers) find(token string) *booking {
	for _, b := range w.bookings {
		if b.token == token {
			return b
		}
	}
	return nil
}

func (w *providers) facts() fields {
	w.mu.Lock()
	defer w.mu.Unlock()
	var standing []any
	for _, b := range w.bookings {
		if !b.cancelled {
			standing = append(standing, b.receipt)
		}
	}
	return fields{
		"calls": w.counts["call"], "works": w.counts["work"], "checks": w.counts["check"], "cancels": w.counts["cancel"],
		"repeats": w.counts["repeat"], "waits": w.counts["wait"], "interrupted": w.counts["interrupted"], "standing": standing,
		"cancel_keys": len(w.cancelKeys), "saw_needs": w.lastCall["needs"], "saw_amended": w.lastCall["amended"],
		"saw_amount": w.lastCall["amount"], "saw_currency": w.lastCall["currency"], "saw_sale": w.lastCall["sale"],
	}
}
