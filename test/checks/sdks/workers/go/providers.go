package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"intentledger/client"
	"intentledger/client/checks"
)

// send returns declined for the provider's definite no.
func send(p, token string, request []byte, amount int64, declined error, check bool) ([]byte, error) {
	switch code, receipt := post("/call", M{"p": p, "token": token, "req": json.RawMessage(request), "amount": amount, "check": check}); code {
	case 200:
		return receipt, nil
	case 402, 409:
		return nil, declined
	default:
		return nil, fmt.Errorf("provider %d", code)
	}
}

func provider(p string) client.Provider {
	find := func(_ context.Context, c *client.Claim) ([]byte, bool, error) {
		inAChore.at("check-before")
		defer inAChore.at("check-after")
		switch code, receipt := post("/check", M{"p": p, "token": c.Token}); code {
		case 200, 404:
			return receipt, code == 200, nil
		case 429:
			return nil, false, checks.ErrThrottled
		default:
			return nil, false, fmt.Errorf("provider %d", code)
		}
	}
	repeat := func(_ context.Context, c *client.Claim) ([]byte, error) {
		inAChore.at("check-before")
		defer inAChore.at("check-after")
		return send(p, c.Token, c.Request, client.OwnAmount(c), checks.ErrBarred, true)
	}
	check := checks.Lookup(find)
	switch p {
	case "fence":
		check = checks.Fencing(find)
	case "idem":
		check = checks.Idempotent{KeyLifetime: 24 * time.Hour, Repeat: repeat}.Check
	case "opaque":
		check = checks.Opaque
	}
	return client.Provider{Name: p, Check: check, Cancel: checks.Cancel(undo), CancelsAmendments: true}
}

func undo(_ context.Context, c *client.Claim) (fee int64, err error) {
	record("cancel_chore", M{"token": c.Token})
	inAChore.at("cancel-before")
	defer inAChore.at("cancel-after")
	var tokens []string
	for _, part := range c.Amended {
		tokens = append(tokens, part.Token)
	}
	var answer struct {
		Outcome string
		Fee     int64
	}
	for _, token := range append(tokens, c.Token) {
		code, body := post("/cancel", M{"token": token})
		if code != 200 {
			return 0, fmt.Errorf("provider %d", code)
		}
		must(0, json.Unmarshal(body, &answer))
	}
	if answer.Outcome == "kept" {
		return 0, checks.ErrKept
	}
	return answer.Fee, nil
}
