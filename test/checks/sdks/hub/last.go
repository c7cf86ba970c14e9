package main

import (
	"encoding/base64"
	"strings"
	"sync"
	"time"
)

// awaitRechecks lets rechecks find strays, and returns what is still listed: after 20 s with nothing listed, or else after 75 s.
func awaitRechecks() (left []M) {
	for calm, end := 0, now()+75; calm < 20 && now() < end; time.Sleep(time.Second) {
		var whole bool
		left, whole = waiting()
		calm++
		if !whole {
			calm = 0
		} else if len(left) > 0 {
			calm = min(calm, 12)
		}
	}
	return left
}

func readAll() {
	var wg sync.WaitGroup
	room := make(chan struct{}, 48)
	for _, t := range queue.tasks {
		room <- struct{}{}
		wg.Go(func() {
			readLast(t)
			<-room
		})
	}
	wg.Wait()
}

func payload(m M, key string) string {
	return string(must(base64.StdEncoding.DecodeString(text(m, key))))
}

// history has rows of kind, cause, step, epoch, token, state and outcome.
func history(task string) [][]string {
	rows := [][]string{}
	for cursor := "0"; cursor != ""; {
		page, _ := insist("Review/GetHistory", M{"task": task, "limit": 1000, "cursor": cursor}, 30)
		for _, e := range objects(page, "events") {
			claim := object(e, "claim")
			rows = append(rows, []string{strings.TrimPrefix(text(e, "kind"), "EVENT_KIND_"), strings.TrimPrefix(text(e, "cause"), "CAUSE_"),
				text(e, "step"), text(e, "epoch"), text(claim, "token"), stateOf(claim), strings.TrimPrefix(text(e, "outcome"), "OUTCOME_")})
		}
		cursor = text(page, "nextCursor")
	}
	return rows
}

// readLast records the ledger's last word on a task.
func readLast(t *task) {
	q := M{"task": t.name}
	answer, failure := insist("Ledger/ListEffects", q, 30)
	effects := [][]any{}
	for _, effect := range objects(answer, "effects") {
		c := object(effect, "claim")
		effects = append(effects, []any{c["token"], strings.ToLower(stateOf(c)), effect["seq"], c["step"], c["epoch"], c["commitEpoch"], payload(c, "receipt")})
	}
	last := M{"k": "final", "task": t.name, "err": failure, "effects": effects}
	last["get"], _ = insist("Ledger/GetTask", q, 30)
	last["entries"], _ = insist("Ledger/ListEntries", q, 30)
	last["account"], _ = insist("Review/GetAccount", M{"name": t.name}, 30)
	last["hist_from"] = now()
	last["hist"] = history(t.name)
	last["desc"], _ = insist("Review/DescribeTask", q, 30)
	open, begins := []string{}, M{}
	for _, s := range t.steps {
		queue.Lock()
		over := s.over
		queue.Unlock()
		if !over {
			open = append(open, s.name)
			continue
		}
		begun, failure := insist("Ledger/Begin", M{"task": t.name, "step": s.name, "attempt_id": "final"}, 30)
		begins[s.name] = []any{failure, begun["done"], payload(begun, "result")}
	}
	last["open"], last["begin"] = open, begins
	record(last)

	began := [][]string{} // Workers may still be retrying, so a Begin that raced the read above is judged by a later one.
	for _, row := range history(t.name) {
		if row[0] == "BEGAN" {
			began = append(began, row[2:4])
		}
	}
	record(M{"k": "again", "task": t.name, "began": began})
}
