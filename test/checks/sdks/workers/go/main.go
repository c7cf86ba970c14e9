// This is the Go SDK's twin of worker.py. Its arguments are ROLE AGENTS HUB.
package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"intentledger/client"
)

// M is a JSON object.
type M = map[string]any

var (
	role, hub, name string
	ledger          *client.Client
	web             = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

// post heeds no context, so a request leaves even if its attempt has been fenced.
func post(path string, body M) (int, []byte) {
	response, err := web.Post("http://"+hub+path, "application/json", bytes.NewReader(must(json.Marshal(body))))
	if err != nil {
		log.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, bytes.TrimSpace(must(io.ReadAll(response.Body)))
}

func record(kind string, event M) {
	event["k"], event["w"] = kind, name
	post("/ev", event)
}

type risk struct{ stops, kills, longest float64 }

var inAStep, inAChore = risk{.004, .002, 11}, risk{.012, .004, 25}

func (r risk) at(where string) {
	switch x := rand.Float64(); {
	case role == "calm" || role == "steady":
	case x < r.kills:
		record("kill", M{"where": where})
		must(0, syscall.Kill(os.Getpid(), syscall.SIGKILL))
	case x < r.kills+r.stops:
		seconds := 6 + rand.Float64()*(r.longest-6)
		record("stop", M{"where": where, "d": seconds})
		_ = exec.Command("sh", "-c", fmt.Sprintf("kill -STOP $PPID; sleep %f; kill -CONT $PPID", seconds)).Run()
	}
}

func main() {
	role, hub = os.Args[1], os.Args[3]
	name = fmt.Sprintf("w0/go-%s/%d", role, os.Getpid())
	ledger = must(client.New(client.Options{Addrs: strings.Split(os.Getenv("INTENTLEDGER_ADDR"), ",")}))
	if role == "chore" || role == "steady" {
		for _, p := range []string{"fence", "idem", "look", "late", "opaque"} {
			go func() { log.Fatal(ledger.Serve(context.Background(), provider(p))) }()
		}
	}
	for range must(strconv.Atoi(os.Args[2])) {
		go func() {
			for {
				if code, body := post("/job", M{}); code == 200 {
					newTry(body).run()
				}
			}
		}()
	}
	select {}
}
