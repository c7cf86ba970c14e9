package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

func TestARetryFindsTheEffectThatWasImportedAfterARestore(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	old.backUp(dir)
	lost, err := old.book(t.Context(), "trip", "hotel", []byte("room"))
	must(t, err)

	restored := restore(t, dir, oneNode, "--replicas", "1")
	effect := []string{
		"--task", "trip", "--step", "hotel", "--kind", "lodging", "--subject", "hotel", "--provider", "hotel",
		"--token", lost.token, "--receipt", lost.token, "--request", "room",
	}
	restored.start("import", effect...).want(0, "Imported as "+lost.token)
	restored.start("import", effect...).want(0, "on record already")
	restored.releaseHold()

	retried, err := restored.book(t.Context(), "trip", "hotel", []byte("room"))
	must(t, err)
	effects, err := restored.ledger.Effects(t.Context(), "trip", 0)
	must(t, err)
	if retried.token != lost.token || len(effects) != 1 {
		t.Fatalf("%s was imported, the retry got %s, and the effects are %v", lost.token, retried.token, effects)
	}
}

func TestAFileIsImportedRowByRowAndOnlyOnce(t *testing.T) {
	t.Parallel()
	s, file := newSite(t, oneNode), filepath.Join(t.TempDir(), "statement.csv")
	must(t, os.WriteFile(file, []byte("\ufeffTask;Kind;Subject;From;To;Receipt;Amount;Provider;Request\r\n"+
		"trip-1;lodging;Zoë;2027-03-03;2027-03-06;H-1;30000;;room\r\n"+
		"trip-1;lodging;Zoë;2027-03-05;2027-03-08;H-2;30000;;room\r\n"+
		"trip-2;lodging;Ann;;;H-3;300,00;;room\r\n"+
		"trip-3;lodging;Bo;;;H-4;100;motel;room\r\n"+
		"trip-4;lodging;Cy;;;H-5;100;;room\r\n"), 0o600))
	refusals := []string{"Line 3 is refused: CONFLICT", "Line 4 is refused: amount", `Line 5 is refused: provider "motel"`}
	s.start("import", "--file", file, "--provider", "hotel").want(1, append(refusals, "2 imported, 0 on record already, 3 refused")...)
	s.start("import", "--file", file, "--provider", "hotel").want(1, append(refusals, "0 imported, 2 on record already, 3 refused")...)
	s.start("import", "--task", "trip-5", "--kind", "lodging").want(2, "--provider")

	nights := client.Nights(time.Date(2027, 3, 3, 0, 0, 0, 0, time.UTC), time.Date(2027, 3, 6, 0, 0, 0, 0, time.UTC))
	receipt, err := s.ledger.Run(t.Context(), client.Step{Task: "trip-1", Name: "hotel"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
		stay, err := a.Perform(ctx, client.Effect{
			Intent: &client.Intent{Kind: "lodging", Subject: "Zoë", Span: nights}, Provider: "hotel", Request: []byte("room"), Amount: 30000,
			Call: func(context.Context, *client.Grant) ([]byte, error) {
				return nil, errors.New("the hotel was booked again")
			},
		})
		return stay.GetReceipt(), err
	})
	if err != nil || string(receipt) != "H-1" {
		t.Fatalf("an agent that wants the same nights got %q, %v", receipt, err)
	}
}

func TestAnOperatorOfAllNamespacesImportsIntoOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 1, Partitions: 1, Secure: true})
	s.start("provider set", "--namespace", "billing", "bank").want(0)
	s.start("import", "--namespace", "billing", "--task", "order-1", "--kind", "ticket", "--provider", "bank", "--amount", "0").want(0, "Imported")
	s.start("task list", "--namespace", "billing").want(0, "order-1")
}
