package main

import (
	"math/rand"
	"sync"
	"time"
)

// boundsMs are the providers' late-call bounds. The provider "late" often breaks its own. "mail" and "desk" have no check.
var boundsMs = map[string]int{"fence": 0, "idem": 0, "opaque": 0, "look": 20000, "late": 1000, "mail": 0, "desk": 0}

// line is what a provider has under a token.
type line struct {
	state   string // stands, cancelled, declined or barred
	receipt M
	firm    bool // Only a person can undo it.
	fee     int
}

var books = struct {
	sync.Mutex
	lines  map[string]*line
	serial int
}{lines: map[string]*line{}}

func act(q M) (int, M) {
	books.Lock()
	defer books.Unlock()
	token, provider := text(q, "token"), text(q, "p")
	switch l := books.lines[token]; {
	case l == nil:
	case l.state == "barred":
		record(M{"k": "p_refused", "token": token})
		return 409, nil
	case provider == "idem":
		record(M{"k": "p_replay", "token": token, "state": l.state, "check": q["check"], "req": q["req"], "amount": q["amount"]})
		if l.state == "declined" {
			return 402, nil
		}
		return 200, l.receipt
	default:
		record(M{"k": "p_resend", "token": token, "req": q["req"]})
		return 500, nil
	}
	if rand.Float64() < .04 {
		books.lines[token] = &line{state: "declined"}
		record(M{"k": "p_decl", "token": token})
		return 402, nil
	}
	books.serial++
	l := &line{state: "stands", receipt: M{"ref": books.serial, "token": token}}
	if ofASale := text(object(q, "req"), "purpose") != ""; !ofASale {
		l.firm = rand.Float64() < .06
		if rand.Float64() < .2 {
			l.fee = 1 + rand.Intn(5)
		}
	}
	books.lines[token] = l
	record(M{"k": "p_act", "token": token, "p": provider, "req": q["req"], "amount": q["amount"], "ref": books.serial, "check": q["check"]})
	return 200, l.receipt
}

func call(q M) (int, M) {
	time.Sleep(between(.005, .12))
	switch x := rand.Float64(); {
	case x < .015:
		return 500, nil
	case x < .035 || text(q, "p") == "late" && x < .15:
		time.AfterFunc(between(1, 8), func() { act(q) })
		return 504, nil
	case x > .99:
		time.Sleep(between(1, 5))
	}
	code, answer := mayBeLost(act(q))
	if code == 402 {
		record(M{"k": "p_said_no", "token": q["token"]})
	}
	return code, answer
}

func mayBeLost(code int, answer M) (int, M) {
	if rand.Float64() < .04 {
		return 500, nil
	}
	return code, answer
}

func check(q M) (int, M) {
	time.Sleep(between(.02, .3))
	switch x := rand.Float64(); {
	case x < .04:
		return 500, nil
	case x < .05:
		return 429, nil
	}
	return look(text(q, "token"), text(q, "p") == "fence", false)
}

func look(token string, bar, byPerson bool) (int, M) {
	books.Lock()
	defer books.Unlock()
	l, answer := books.lines[token], "absent"
	defer func() { record(M{"k": "p_check", "token": token, "ans": answer, "person": byPerson}) }()
	if l != nil && l.receipt != nil {
		answer = "exists"
		return 200, l.receipt
	}
	if bar {
		answer = "barred"
		if l == nil {
			books.lines[token] = &line{state: "barred"}
		}
	}
	return 404, nil
}

func cancel(q M) (int, M) {
	time.Sleep(between(.02, .2))
	if rand.Float64() < .04 {
		return 500, nil
	}
	return mayBeLost(undo(text(q, "token"), false))
}

func undo(token string, byPerson bool) (int, M) {
	books.Lock()
	defer books.Unlock()
	l := books.lines[token]
	switch {
	case l == nil || l.receipt == nil:
		record(M{"k": "p_cancel_unknown", "token": token})
		return 500, nil
	case l.state != "stands":
		record(M{"k": "p_recancel", "token": token})
	case l.firm && !byPerson:
		record(M{"k": "p_kept", "token": token})
		return 200, M{"outcome": "kept"}
	default:
		l.state = "cancelled"
		record(M{"k": "p_cancel", "token": token, "fee": l.fee, "person": byPerson})
	}
	return 200, M{"outcome": "cancelled", "fee": l.fee}
}
