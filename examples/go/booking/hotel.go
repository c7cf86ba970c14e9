package main

import (
	"context"
	"errors"
	"sync"

	"intentledger/client"
)

// hotel stands in for a provider that can bar a token, as your own services can.
type hotel struct {
	name string

	mu     sync.Mutex
	booked map[string][]byte // Receipts by token.
	barred map[string]bool
}

func newHotel(name string) *hotel {
	return &hotel{name: name, booked: map[string][]byte{}, barred: map[string]bool{}}
}

func (h *hotel) book(token string) ([]byte, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.barred[token] {
		return nil, client.Declined(errors.New("the token is barred"))
	}
	h.booked[token] = []byte("a room at " + h.name)
	return h.booked[token], nil
}

// check finds the booking or bars the token in one move, so its answer holds for ever.
func (h *hotel) check(_ context.Context, c *client.Claim) (client.Finding, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if receipt, ok := h.booked[c.Token]; ok {
		return client.Finding{Outcome: client.Exists, Receipt: receipt}, nil
	}
	h.barred[c.Token] = true
	return client.Finding{Outcome: client.Barred}, nil
}

func (h *hotel) cancel(_ context.Context, c *client.Claim) (client.Finding, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.booked, c.Token)
	h.barred[c.Token] = true
	return client.Finding{Outcome: client.Cancelled}, nil
}

func (h *hotel) rooms() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.booked)
}
