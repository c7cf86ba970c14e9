package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	ledgerv1 "intentledger/api/intentledger/v1"
)

// patience is how long a request may take, beyond its wait_ms, before its outcome is unknown.
const patience = 2 * time.Second

// A client sends each request to a random node, by itself or on a stream, and records it.
type client struct {
	http  *http.Client
	urls  []string
	key   string
	start time.Time
	// interrupted ends the load before its time. The run still ends its tasks.
	interrupted atomic.Bool

	late    sync.WaitGroup // Copies of requests that are still to be sent.
	streams sync.Map       // By URL.

	mu      sync.Mutex
	history []event
}

func (c *client) now() time.Duration { return time.Since(c.start) }

func (c *client) loading(until time.Duration) bool { return c.now() < until && !c.interrupted.Load() }

func (c *client) record(e event) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.history = append(c.history, e)
}

// note records something that became of a claim outside the cluster.
func (c *client) note(method string, about claim) {
	now := c.now()
	c.record(event{Task: about.Task, Method: method, Sent: now, Answered: now, Outcome: ok, Reply: reply{Claim: about}})
}

// send makes one exchange. A request that never left is not recorded.
func (c *client) send(ctx context.Context, task, method string, req request) event {
	e := event{Task: task, Method: method, Node: c.urls[rand.N(len(c.urls))], Request: req, Sent: c.now()}
	err := c.exchange(ctx, &e)
	e.Answered = c.now()
	if err != nil {
		e.Outcome, e.Message, e.Reply = unknown, err.Error(), reply{}
	}
	var op *net.OpError
	neverLeft := errors.As(err, &op) && op.Op == "dial"
	if method == "PollChores" && len(e.Reply.Chores) > 0 {
		e.Task = e.Reply.Chores[0].Claim.Task
	}
	if !neverLeft && e.Task != "" {
		c.record(e)
	}
	if e.Outcome == shed {
		e.Outcome = unknown
	}
	return e
}

func (c *client) exchange(ctx context.Context, e *event) error {
	ctx, stop := context.WithTimeout(ctx, patience+time.Duration(e.Request.WaitMs)*time.Millisecond)
	defer stop()
	body, err := json.Marshal(e.Request)
	if err != nil {
		panic(err)
	}
	service := "Ledger"
	if e.Method == "CloseTask" {
		service = "Review"
	} else if s := c.streamTo(e.Node); s != nil && rand.N(2) == 0 {
		e.Streamed = true
		return s.exchange(ctx, e, body)
	}
	post, err := c.post(ctx, e.Node+"/intentledger.v1."+service+"/"+e.Method, "application/json", body)
	if err != nil {
		return err
	}
	res, err := c.http.Do(post)
	if err != nil {
		return err
	}
	defer res.Body.Close()
	if body, err = io.ReadAll(res.Body); err != nil {
		return err
	}
	var failure struct {
		Code, Message string
		Details       []struct{ Value string }
	}
	switch {
	case res.StatusCode == http.StatusOK && e.readReply(body) == nil:
		e.Outcome = ok
	case json.Unmarshal(body, &failure) != nil || failure.Code == "":
		e.Outcome, e.Message = malformed, string(body)
	default:
		refusal := &ledgerv1.Refusal{}
		for _, detail := range failure.Details {
			encoded, err := base64.RawStdEncoding.DecodeString(detail.Value)
			if err != nil || proto.Unmarshal(encoded, refusal) != nil {
				failure.Code = malformed
			}
		}
		e.failed(failure.Code, failure.Message, refusal)
	}
	return nil
}

func (c *client) post(ctx context.Context, url, contentType string, body []byte) (*http.Request, error) {
	post, err := http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	post.Header.Set("Content-Type", contentType)
	if c.key != "" {
		post.Header.Set("Authorization", "Bearer "+c.key)
	}
	return post, nil
}

func (e *event) failed(code, message string, refusal *ledgerv1.Refusal) {
	e.Reply.Finish, e.Reply.Result = int(refusal.GetFinish()), refusal.GetResult()
	for _, c := range refusal.GetClaims() {
		e.Reply.RefusedOver = append(e.Reply.RefusedOver, c.Token)
	}
	switch e.Outcome, e.Message = code, message; code {
	case "failed_precondition":
		e.Outcome, _, _ = strings.Cut(message, ":")
	case "unavailable":
		e.Outcome = unknown
	}
}

// ask repeats a request until it has an answer, or ctx ends.
func (c *client) ask(ctx context.Context, task, method string, req request) event {
	for {
		e := c.send(ctx, task, method, req)
		if e.Outcome != unknown || !sleep(ctx, 40*time.Millisecond) {
			return e
		}
	}
}

// askBadly is ask over a bad network: a copy may race the request, or arrive long after it,
// and the caller may stop waiting before the answer comes.
func (c *client) askBadly(ctx context.Context, rng dice, task, method string, req request) event {
	if rng.chance(0.15) {
		delay := pick(rng, 0, 0, rng.upTo(50*time.Millisecond), rng.upTo(1500*time.Millisecond))
		c.late.Go(func() {
			if sleep(ctx, delay) {
				c.send(ctx, task, method, req)
			}
		})
	}
	if rng.chance(0.02) {
		hasty, stop := context.WithTimeout(ctx, rng.upTo(4*time.Millisecond))
		defer stop()
		if e := c.send(hasty, task, method, req); e.Outcome != unknown || rng.chance(0.5) {
			return e
		}
	}
	return c.ask(ctx, task, method, req)
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// dice make one goroutine's choices.
type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

func (d dice) fork() dice                           { return newDice(d.Uint64(), d.Uint64()) }
func (d dice) chance(p float64) bool                { return d.Float64() < p }
func (d dice) upTo(max time.Duration) time.Duration { return time.Duration(d.Int64N(int64(max))) }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
