package main

import (
	"fmt"
	"maps"
	"math/rand"
	"time"
)

// contestedTask has steps that all run at once. Each try chooses anew, and keeps or cancels what is in its way.
func contestedTask(dice *rand.Rand, n int) {
	t := &task{name: fmt.Sprint("L-", n), ranked: dice.Intn(2) == 0}
	gate, limit, providers := "task", 330, []string{"fence", "fence", "idem", "idem", "look", "opaque"}
	if dice.Intn(4) == 0 {
		gate = "step"
	}
	if dice.Intn(8) == 0 {
		providers = []string{"fence", "idem", "late", "late"}
	}
	names := []string{"hotel", "flight", "pay"}
	if dice.Intn(3) == 0 {
		names = append(names, "hotel2")
	}
	if dice.Intn(100) == 0 {
		names, limit, gate = nil, 2000, "step"
		for guest := range 30 {
			names = append(names, fmt.Sprint("guest", guest))
		}
	}
	t.describe = func(string) M { return M{"limit": limit, "gate": gate, "provs": providers} }
	record(M{"k": "task", "task": t.name, "limit": limit, "gate": gate})
	t.add(names...)
	for _, s := range t.steps {
		s.start()
	}
	if dice.Float64() < .15 {
		go closeTask(t, dice.Intn(2) == 0, []int{0, 3000}[dice.Intn(2)], time.Duration(dice.ExpFloat64()*1.5e9))
	}
}

// saleTask is the trip of docs/trips.md. After its first step the others come in any order, or in a third of the sales all at once.
func saleTask(dice *rand.Rand, n int) {
	s := sale{name: fmt.Sprint("S-", n), bank: sellers[dice.Intn(len(sellers))], holds: dice.Intn(2) == 0}
	t := &task{name: s.name, ranked: dice.Intn(2) == 0, describe: s.describe}
	later, racing := []string{"change-1", "change-2", "night", "chat-1", "chat-2", "chat-3", "seats"}, dice.Intn(3) == 0
	dice.Shuffle(len(later), func(i, j int) { later[i], later[j] = later[j], later[i] })
	names := append([]string{"book"}, later...)
	record(M{"k": "task", "task": t.name, "sale": true, "gate": "task", "racing": racing, "steps": names})
	t.add(names...)
	for i, next := range t.steps[1:] {
		if racing {
			i = 0
		}
		t.steps[i].then = append(t.steps[i].then, next)
	}
	go func() {
		insist("Review/SetAccount", M{"name": t.name, "limit": 100_000, "currency": "usd"}, 3000)
		t.steps[0].start()
	}()
}

// mailTask has two steps of plain calls, at a provider that has no check. A mail in doubt is assumed, and a ticket waits for a person.
func mailTask(dice *rand.Rand, n int) {
	t, provider := &task{name: fmt.Sprint("M-", n)}, []string{"mail", "mail", "desk"}[dice.Intn(3)]
	people := map[string][]string{"notice": {"ann"}, "mailing": {"bob", "cat", "dan"}}
	t.describe = func(step string) M {
		var calls []M
		for _, who := range people[step] {
			calls = append(calls, M{"p": provider, "kind": step, "subject": who, "purpose": "", "how": "refuse", "amount": 0,
				"req": M{"task": t.name, "step": step, "to": who}})
		}
		return M{"form": map[string]string{"notice": "one", "mailing": "run"}[step], "calls": calls}
	}
	record(M{"k": "task", "task": t.name, "mail": true, "gate": "task", "people": people})
	t.add("notice", "mailing")
	for _, s := range t.steps {
		s.start()
	}
}

var sellers = []string{"fence", "fence", "idem", "idem", "look"}

type sale struct {
	name, bank string
	holds      bool
}

func (s sale) call(provider, kind, purpose, what string, options M) M {
	c := M{"p": provider, "kind": kind, "subject": "", "purpose": purpose, "how": "refuse",
		"req": M{"task": s.name, "kind": kind, "purpose": purpose, "what": what}}
	maps.Copy(c, options)
	return c
}

// describe lists the step's calls. One with needs has no amount, and is priced from them.
func (s sale) describe(step string) M {
	needs, card := []string{"flight", "lodging"}, []string{s.name}
	booking := func(kind, how string) M {
		price := 50 * (4 + rand.Intn(3))
		return s.call(sellers[rand.Intn(len(sellers))], kind, "book", step, M{"amount": price, "how": how})
	}
	refund := func(key string, amount int) M {
		return M{"form": "one", "calls": []M{s.call(s.bank, "payment", "refund", key, M{"key": key, "amount": amount})}}
	}
	calls := []M{booking("flight", "keep"), booking("lodging", "keep_or_swap"),
		s.call(s.bank, "payment", "charge", "card", M{"needs": needs, "accounts": card, "how": "replace"})}
	switch step {
	case "book":
		if s.holds {
			calls = []M{s.call(s.bank, "payment", "hold", "card", M{"amount": 2000, "accounts": card}), calls[0], calls[1],
				s.call(s.bank, "payment", "capture", "card", M{"needs": needs, "releases": true})}
		}
	case "chat-1", "chat-2":
		return refund("case-1", 7)
	case "chat-3":
		return refund("case-2", 13)
	case "night":
		calls = []M{s.call(s.bank, "lodging", "add", "night", M{"key": "night", "amount": 60}), calls[2]}
	case "seats":
		calls = nil
		for _, who := range []string{"ann", "bob", "eve"} {
			calls = append(calls, s.call("fence", "seat", "book", who, M{"subject": who, "amount": 10}))
		}
		return M{"form": "batch", "calls": calls}
	}
	for _, c := range calls {
		if c["kind"] == "lodging" {
			c["p"] = s.bank // A night is added at its room's provider.
		}
	}
	return M{"form": "run", "calls": calls}
}
