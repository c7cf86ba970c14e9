package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/common/durable"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/webhook"
)

const watchHelp = `Usage: intentledger watch [--from-now] [--cursor-file FILE] [--once] [--json]
       intentledger watch --cursor-file FILE --webhook URL --secret-file FILE

Follows a namespace's entries, effects and loose ends, through any outage, until it is stopped.
It begins with a replay of all that is on record. An operator must have run intentledger feed.

With --cursor-file it goes on where it stopped. It may then repeat events, and never misses one.
With --webhook it posts them, signed as Standard Webhooks asks, until each is accepted.
It exits with 1 if the ledger has moved to a standby that --addr does not name.

Examples:
  intentledger watch --from-now
  intentledger watch --cursor-file finance.cursor --once --json >> events.jsonl
  intentledger watch --cursor-file hook.cursor --webhook https://finance.internal/ledger --secret-file hook.secret`

const eventsPerWebhook = 200 // About 80 KB, which web frameworks accept by default.

var eventForm = protojson.MarshalOptions{UseProtoNames: true}

// A watcher passes a feed's events on, and then saves its cursor.
type watcher struct {
	cursor, cursorFile string
	once               bool
	addrs              list
	servedAt, wholeAt  time.Time // Of the last page, and the last from every partition.
	passOn             func([]*v1.FeedEvent) error
}

func runWatch(ctx context.Context, args []string) error {
	f, w := newFlags("watch", watchHelp), &watcher{servedAt: time.Now(), wholeAt: time.Now()}
	node := addNamespacedFlags(f, 10*time.Second)
	f.Lookup("timeout").Usage = "try another node after this `TIME` without an answer"
	f.StringVar(&w.cursorFile, "cursor-file", "", "`FILE` that keeps its place")
	f.BoolVar(&w.once, "once", false, "stop once it has caught up, and fail if the cluster does not answer")
	fromNow := f.Bool("from-now", false, "skip the replay, unless the cursor's file has a place")
	asJSON := f.Bool("json", false, "print JSON, one event on each line")
	address := f.String("webhook", "", "`URL` to post the events to")
	secretFile := f.String("secret-file", "", "`FILE` with the secret that signs them")
	err := f.parse(args)
	if err != nil {
		return err
	}
	_ = w.addrs.Set(node.addrs) // It never fails.
	if w.cursor, err = savedCursor(w.cursorFile, either(*fromNow, "now", "")); err != nil {
		return err
	}
	w.passOn = func(events []*v1.FeedEvent) error { return printFeed(events, *asJSON) }
	if *address+*secretFile != "" {
		if *address == "" || *secretFile == "" || w.cursorFile == "" {
			return f.mistake("give --webhook, --secret-file and --cursor-file together")
		}
		if w.passOn, err = poster(ctx, *address, *secretFile); err != nil {
			return f.mistake("--webhook: %w", err)
		}
	}
	for again := true; again && err == nil && ctx.Err() == nil; { // Each turn picks a node that is ready.
		err = node.with(ctx, func(_ context.Context, client *apiclient.Client) (err error) {
			again, err = w.follow(ctx, client, node.timeout)
			return err
		})
	}
	if ctx.Err() != nil && !w.once {
		return nil
	}
	return err
}

func savedCursor(path, otherwise string) (string, error) {
	text, err := certs.ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return otherwise, nil
	}
	return string(text), err
}

// follow reads from one node. It returns true if another should be tried.
func (w *watcher) follow(ctx context.Context, client *apiclient.Client, timeout time.Duration) (again bool, err error) {
	var partialSince time.Time
	for {
		asking, cancel := context.WithTimeout(ctx, timeout)
		page, err := client.Review.ReadFeed(asking, &v1.ReadFeedRequest{Cursor: w.cursor, WaitMs: 1000})
		cancel()
		if len(page.GetUnreached()) == 0 {
			partialSince = time.Time{}
		} else if partialSince.IsZero() {
			partialSince = time.Now()
		} else if time.Since(partialSince) > timeout {
			err = connect.Errorf(connect.CodeUnavailable, "the partitions %v have not answered for %v", page.Unreached, timeout)
		}
		hasGone := saysMoved(err) && time.Since(w.servedAt) > timeout && !w.mayNameSuccessor(ctx, client)
		givesUp := w.once && (saysMoved(err) || time.Since(w.wholeAt) > timeout)
		if err != nil && mayPass(err) && !hasGone && !givesUp {
			fmt.Fprintf(os.Stderr, "Trying again after: %s\n", plain(err.Error()))
			time.Sleep(time.Second / 2)
			return true, nil
		}
		if err == nil {
			err = w.take(page)
			if w.servedAt = time.Now(); len(page.Unreached) == 0 {
				w.wholeAt = w.servedAt
			}
		}
		if err != nil || w.once && page.CaughtUp {
			return false, err
		}
	}
}

// mayNameSuccessor reports whether one of the addresses is not of the cluster that has moved. That node may only be down.
func (w *watcher) mayNameSuccessor(ctx context.Context, old *apiclient.Client) bool {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	status, err := old.Admin.Status(ctx, &v1.StatusRequest{})
	return err != nil && mayPass(err) || slices.ContainsFunc(w.addrs, func(addr string) bool {
		isMember := func(n *v1.NodeStatus) bool { return strings.HasSuffix(addr, n.Member.GetAddr()) }
		return !slices.ContainsFunc(status.GetNodes(), isMember) && !old.HasMoved(ctx, addr)
	})
}

func (w *watcher) take(page *v1.ReadFeedResponse) error {
	if err := w.passOn(page.Events); err != nil || page.Cursor == w.cursor {
		return err
	}
	if w.cursor = page.Cursor; w.cursorFile == "" {
		return nil
	}
	return durable.WriteFile(w.cursorFile, []byte(w.cursor+"\n"), 0o600)
}

func poster(ctx context.Context, address, secretFile string) (func([]*v1.FeedEvent) error, error) {
	secret, err := certs.ReadText(secretFile)
	if err != nil {
		return nil, err
	}
	receiver, err := webhook.New(address, string(secret))
	return func(events []*v1.FeedEvent) error {
		for some := range slices.Chunk(events, eventsPerWebhook) {
			body, err := eventForm.Marshal(&v1.ReadFeedResponse{Events: some})
			if err == nil {
				err = receiver.Deliver(ctx, body, func(err error) { fmt.Fprintf(os.Stderr, "Posting again after: %s\n", plain(err.Error())) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	}, err
}

func printFeed(events []*v1.FeedEvent, asJSON bool) (err error) {
	var lines []byte
	for i, e := range events {
		if i > 0 {
			lines = append(lines, '\n')
		}
		if !asJSON {
			lines = append(lines, plain(feedWords(e))...)
		} else if lines, err = eventForm.MarshalAppend(lines, e); err != nil {
			return err
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return printData(lines, nil)
}

func feedWords(e *v1.FeedEvent) string {
	switch e.Kind {
	case v1.FeedKind_FEED_KIND_REPLAYING:
		return "A replay of all that is on record begins (" + strings.ToLower(word(e.Reason, "REPLAY_REASON_")) + ")."
	case v1.FeedKind_FEED_KIND_REPLAYED:
		return "The replay has ended."
	case v1.FeedKind_FEED_KIND_ERASED:
		return fmt.Sprintf("%s  %s  was erased", clock(e.AtMs), e.Task)
	}
	state := stateWords(&v1.Claim{State: e.State, Pending: e.Pending, LooseEnds: e.LooseEnds, Assumed: e.AssumedBy != "", AssumedBy: e.AssumedBy})
	text := fmt.Sprintf("%s  %s  %s  %s at %s is %s", clock(e.AtMs), e.Task, e.Token, e.IntentKind, e.Provider, state)
	if e.Paid != 0 || e.Held != 0 {
		text += fmt.Sprintf(", %s %s", strings.ToLower(either(e.Purpose == 0, "opening", word(e.Purpose, "PURPOSE_"))), moneyWords(e.Paid, e.Held, e.Currency))
	}
	return text + either(e.Actor == "", "", ", by "+e.Actor)
}
