// The Go workers of this folder. The first argument names one.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"intentledger/client"
)

var (
	ctx     = context.Background()
	workers = map[string]func(args []string){"budget": budget, "own_key": ownKey}
	direct  = &http.Client{Transport: &http.Transport{}}
)

func main() { workers[os.Args[1]](os.Args[2:]) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func say(name string, value any) {
	fmt.Println(string(must(json.Marshal(map[string]any{name: value}))))
}

func connect(observeOnly bool) *client.Client {
	return must(client.New(client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ","), ObserveOnly: observeOnly}))
}

func shop(verb, key, job string) []byte {
	body := must(json.Marshal(map[string]string{"key": key, "job": job}))
	answer, err := direct.Post(os.Getenv("SHOP")+"/"+verb, "application/json", bytes.NewReader(body))
	must(0, err)
	defer answer.Body.Close()
	var said struct{ Receipt string }
	must(0, json.NewDecoder(answer.Body).Decode(&said))
	return []byte(said.Receipt)
}

// verdicts waits until so many calls have been judged.
func verdicts(ledger *client.Client, count int) map[string]int {
	for range 1000 {
		total := 0
		for _, n := range ledger.Observed() {
			total += n
		}
		if total >= count {
			break
		}
		time.Sleep(20 * time.Millisecond)
	}
	return ledger.Observed()
}

// budget sets one, and lowers it a second later.
func budget(args []string) {
	ledger, task := connect(args[0] == "observed"), args[1]
	defer ledger.Close()
	version := must(ledger.SetTask(ctx, task, client.TaskSettings{Budgets: map[string]int64{"travel": 1000}}))
	time.Sleep(time.Second)
	if _, err := ledger.SetTask(ctx, task, client.TaskSettings{Budgets: map[string]int64{"travel": 400}, Version: version}); err != nil {
		say("error", err.Error())
	}
}

// ownKey makes a charge under the tool's own key, which times out, and retries it.
func ownKey(args []string) {
	ledger, task := connect(true), args[1]
	defer ledger.Close()
	must(0, ledger.SetProvider(ctx, client.Provider{Name: "card", NeedsToken: true}))
	time.Sleep(500 * time.Millisecond)
	for _, timesOut := range []bool{true, false} {
		_, _ = ledger.Run(ctx, client.Step{Task: task, Name: "pay"}, func(ctx context.Context, a *client.Attempt) ([]byte, error) {
			_, err := a.Perform(ctx, client.Effect{
				Intent: &client.Intent{Kind: "payment"}, Provider: "card", Request: []byte("31000"),
				Call: func(_ context.Context, g *client.Grant) ([]byte, error) {
					if args[0] == "reads" {
						must(g.ReadToken())
					}
					receipt := shop("sell", "own-"+rand.Text(), task)
					if timesOut {
						return nil, errors.New("the answer timed out")
					}
					return receipt, nil
				},
			})
			return nil, err
		})
	}
	say("verdicts", verdicts(ledger, 2))
}
