package client_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func mailTo(who, provider string, err error) client.Effect {
	return client.Effect{
		Intent: &client.Intent{Kind: "mail", Subject: who}, Provider: provider, Request: []byte("hello"),
		Call: func(context.Context, *client.Grant) ([]byte, error) { return []byte("sent"), err },
	}
}

func TestPlainEffects(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	mail := client.Provider{Name: "mail", NothingToUndo: true, IfUnknown: client.AssumeDone, IfLeftOut: client.Keep}
	for _, p := range []client.Provider{mail, {Name: "post"}, {Name: "bank"}} {
		must(t, tr.client.SetProvider(tr.ctx, p))
	}

	a := tr.begin(tr.step("mailing"))
	done, err := a.Perform(tr.ctx, mailTo("ann", "mail", errTimeout))
	must(t, err)
	if !done.Assumed || done.AssumedBy == "" || done.Receipt != nil {
		t.Errorf("the unclear mail is %v", done.Claim)
	}
	a = tr.begin(tr.step("mailing"))

	sale := &client.Intent{Kind: "payment"}
	apology := mailTo("bob", "mail", nil)
	apology.After = []*client.Need{client.NeedKey(sale, "case-1")}
	if _, err := a.Perform(tr.ctx, apology); !errors.Is(err, client.ErrUnmet) {
		t.Errorf("the mail before its refund gets %v", err)
	}
	refund, err := a.Perform(tr.ctx, client.Effect{
		Intent: sale, Provider: "bank", Purpose: client.Refund, Key: "case-1", Amount: 30, Currency: "usd", Call: apology.Call,
		OutsideSale: &client.OutsideSale{Receipt: []byte("ch_1"), Amount: 100},
	})
	must(t, err)
	equal(t, "what stays paid", refund.Part.Paid, 70)
	_, err = a.Perform(tr.ctx, apology)
	must(t, err)
	must(t, a.Finish(tr.ctx, nil)) // Without Ann's mail.

	serve(t, tr.client, client.Provider{Name: "post"})
	patient := tr.step("letter")
	patient.Patience = time.Hour
	if _, err := tr.begin(patient).Perform(tr.ctx, mailTo("cat", "post", errTimeout)); !errors.Is(err, client.ErrParked) || tr.ctx.Err() != nil {
		t.Errorf("a call with no check gets %v", err)
	}

	must(t, tr.client.SetProvider(tr.ctx, client.Provider{Name: "post", IfUnknown: client.AssumeDone}))
	if err := tr.client.SetProvider(tr.ctx, client.Provider{Name: "post", IfUnknown: client.AssumeDone, Version: 7}); !errors.Is(err, client.ErrConflict) {
		t.Errorf("an order for an existing provider, without its version, gets %v", err)
	}
}

func TestARepeatOfTheFirstCallDoesNotMakeTheSecondGood(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	must(t, tr.client.SetProvider(tr.ctx, client.Provider{Name: "mail"}))
	a := tr.begin(tr.step("mailing"))
	for _, text := range []string{"first", "second", "first"} {
		e := mailTo("ann", "mail", nil)
		e.Request = []byte(text)
		_, _ = a.Perform(tr.ctx, e)
	}
	if err := a.Finish(tr.ctx, nil); !errors.Is(err, client.ErrUnmet) {
		t.Errorf("the Finish gets %v", err)
	}
}

func TestOnlyAnErrorOfTheSendIsAssumed(t *testing.T) {
	t.Parallel()
	var logged bytes.Buffer
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs(), Log: slog.New(slog.NewTextHandler(&logged, nil))})
	must(t, tr.client.SetProvider(tr.ctx, client.Provider{Name: "mail", IfUnknown: client.AssumeDone}))
	for name, failure := range map[string]error{"redirect": client.NeverAssume(errors.New("301")), "own": &client.Error{Message: "the SDK's"}, "timeout": errTimeout} {
		sends, e := 0, mailTo("ann", "mail", nil)
		e.Call = func(context.Context, *client.Grant) ([]byte, error) { sends++; return nil, failure }
		for range 2 {
			_, err := tr.client.Perform(tr.ctx, client.Step{Task: name, Name: "mail"}, e)
			if name == "timeout" && err != nil || name != "timeout" && !errors.Is(err, client.ErrParked) {
				t.Errorf("%s: %v", name, err)
			}
		}
		equal(t, name+": sends", sends, 1)
	}
	if log := logged.String(); strings.Count(log, "assumed done") != 1 || !strings.Contains(log, errTimeout.Error()) {
		t.Errorf("the log has %q", log)
	}
}

func TestADeclineIsSentUntilItIsHeard(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 1)
	tr := newTrip(t, client.Options{Addrs: cluster.Addrs()})
	must(t, tr.client.SetProvider(tr.ctx, client.Provider{Name: "mail", IfUnknown: client.AssumeDone}))
	ctx, giveUp := context.WithCancel(tr.ctx)
	defer giveUp()
	e := mailTo("ann", "mail", nil)
	e.Call = func(context.Context, *client.Grant) ([]byte, error) {
		must(t, cluster.Nodes[0].Kill())
		giveUp()
		return nil, client.Declined(errors.New("connection refused"))
	}
	if _, err := tr.client.Perform(ctx, tr.step("mail"), e); !errors.Is(err, client.ErrUnheard) {
		t.Errorf("the declined call gets %v", err)
	}
	must(t, cluster.Nodes[0].Start())
	receipt, err := tr.client.Perform(tr.ctx, tr.step("mail"), mailTo("ann", "mail", nil))
	must(t, err)
	equal(t, "the retry's receipt", string(receipt), "sent")
}

func TestACommitIsSentUntilItIsHeard(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, 1)
	tr := newTrip(t, client.Options{Addrs: cluster.Addrs()})
	must(t, tr.client.SetProvider(tr.ctx, client.Provider{Name: "mail"}))
	ctx, giveUp := context.WithCancel(tr.ctx)
	defer giveUp()
	e := mailTo("ann", "mail", nil)
	e.Call = func(context.Context, *client.Grant) ([]byte, error) {
		must(t, cluster.Nodes[0].Kill())
		giveUp()
		return []byte("the first"), nil
	}
	if _, err := tr.client.Perform(ctx, tr.step("mail"), e); err == nil {
		t.Error("a call is done without the ledger")
	}
	must(t, cluster.Nodes[0].Start())
	retry := tr.step("mail")
	retry.Takeover = true
	patient, cancel := context.WithTimeout(tr.ctx, 30*time.Second)
	defer cancel()
	receipt, err := tr.client.Perform(patient, retry, mailTo("ann", "mail", nil))
	must(t, err)
	equal(t, "the retry's receipt", string(receipt), "the first")
}
