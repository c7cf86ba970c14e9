package serve_test

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/client/serve"
	"intentledger/internal/tools/localcluster/clustertest"
)

// TestMain lets this program be the one that serves.
func TestMain(m *testing.M) {
	if os.Getenv("BE_THE_CHECKER") != "" {
		serve.Main(client.Provider{Name: "hotels", Check: func(context.Context, *client.Claim) (client.Finding, error) {
			return client.Finding{Outcome: client.Exists, Receipt: []byte("found by the check")}, nil
		}})
		return
	}
	m.Run()
}

func TestACallInDoubtIsCheckedWithNoWorkerUp(t *testing.T) {
	t.Setenv("INTENTLEDGER_KEY", "")
	t.Setenv("INTENTLEDGER_CA", "")
	addrs := clustertest.Start(t, 1).Addrs()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	checker := exec.CommandContext(ctx, os.Args[0], "--addr", addrs[0], "--set")
	checker.Env, checker.Stderr = append(os.Environ(), "BE_THE_CHECKER=1"), os.Stderr
	ledger, err := client.New(client.Options{Addrs: addrs})
	if err = errors.Join(err, checker.Start()); err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()

	var receipt []byte
	for err = client.ErrNotFound; errors.Is(err, client.ErrNotFound); time.Sleep(10 * time.Millisecond) { // Until it has set the provider.
		receipt, err = ledger.Run(ctx, client.Step{Task: "trip", Name: "hotel"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			lost := func(context.Context, *client.Grant) ([]byte, error) { return nil, errors.New("no answer") }
			stay, err := a.Perform(ctx, client.Effect{Intent: &client.Intent{Kind: "lodging"}, Provider: "hotels", Request: []byte("one"), Call: lost})
			return stay.GetReceipt(), err
		})
	}
	if string(receipt) != "found by the check" {
		t.Errorf("got %q, with error %v", receipt, err)
	}
	if err := errors.Join(checker.Process.Signal(os.Interrupt), checker.Wait()); err != nil {
		t.Errorf("it stopped with %v", err)
	}
}
