// Promises checks a running cluster against the promises in docs/promises.md, from outside.
//
// Its clients call random nodes, with JSON or on a stream, fight over a few steps and slots, and record all that
// they send and get. It then checks the record. It causes no faults: those are the caller's part.
//
// It does not cover Renew, gRPC, tombstones, the claims listed in most refusals, clocks, provider versions, saved views,
// if_differs, turns and approvals, stated money, deadlines, which loose end a listed claim has, cannot_cancel, UNDO_FAILED,
// pending or ended amendments, or the Admin and Review services except CloseTask. It shows that no lease ends early, but not
// that one ends. wayfarer covers that and the Go SDK. Its model counts epochs from 1, so it cannot check a cluster that has
// ever been held.
package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"
)

var (
	addrs    = flag.String("addr", "", "the nodes' `ADDR,...`; INTENTLEDGER_CA and INTENTLEDGER_KEY give TLS and an operator's key")
	seed     = flag.Uint64("seed", 1, "seeds the clients' choices")
	duration = flag.Duration("duration", 30*time.Second, "how long new tasks start, at most 45m; an interrupt ends that early, and the record is still checked")
	width    = flag.Int("tasks", 16, "tasks under way at once")
	keep     = flag.String("history", "", "write the record to `FILE`, as lines of JSON")
	recheck  = flag.String("check", "", "check the record in `FILE`, and call no cluster")
)

func main() {
	flag.Parse()
	if (*addrs == "") == (*recheck == "") || flag.NArg() > 0 || *width < 1 || *duration <= 0 || *duration > 45*time.Minute {
		flag.Usage()
		os.Exit(2)
	}
	history, err := obtainHistory()
	if err != nil {
		fmt.Fprintln(os.Stderr, "promises:", err)
		os.Exit(1)
	}
	counts := tally(history)
	for _, what := range slices.Sorted(maps.Keys(counts)) {
		fmt.Printf("%8d %s\n", counts[what], what)
	}
	violations := check(history)
	if counts["Commit ok"] == 0 {
		violations = append(violations, errors.New("nothing was committed, so nothing was shown"))
	}
	twice := 0
	for _, v := range violations {
		fmt.Println(v)
		if errors.Is(v, errServedTwice) {
			twice++
		}
	}
	fmt.Printf("%d events, %d violations; requests served twice would explain %d of them\n", len(history), len(violations), twice)
	if len(violations) > 0 {
		os.Exit(1)
	}
}

func obtainHistory() ([]event, error) {
	if *recheck != "" {
		return load(*recheck)
	}
	c, err := newClient(strings.Split(*addrs, ","), os.Getenv("INTENTLEDGER_CA"), os.Getenv("INTENTLEDGER_KEY"))
	if err != nil {
		return nil, err
	}
	interrupt, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	context.AfterFunc(interrupt, func() {
		c.interrupted.Store(true)
		stop() // A second interrupt ends the program.
	})
	history, err := generate(context.Background(), c, *seed, *width, *duration)
	if err == nil && *keep != "" {
		err = save(*keep, history)
	}
	return history, err
}

func newClient(addrs []string, caFile, key string) (*client, error) {
	transport, scheme := &http.Transport{MaxIdleConnsPerHost: 128, IdleConnTimeout: time.Minute}, "http://"
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig, scheme = &tls.Config{RootCAs: x509.NewCertPool()}, "https://"
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", caFile)
		}
	} else if key != "" {
		return nil, errors.New("INTENTLEDGER_KEY is set without INTENTLEDGER_CA, and would be sent in the clear")
	}
	c := &client{http: &http.Client{Transport: transport}, key: key}
	for _, addr := range addrs {
		c.urls = append(c.urls, scheme+addr)
	}
	return c, nil
}

func save(path string, history []event) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(f)
	for i := 0; i < len(history) && err == nil; i++ {
		err = json.NewEncoder(w).Encode(history[i])
	}
	return errors.Join(err, w.Flush(), f.Close())
}

func load(path string) (history []event, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for lines := json.NewDecoder(f); lines.More(); {
		var e event
		if err := lines.Decode(&e); err != nil {
			return nil, fmt.Errorf("%s, event %d: %w", path, len(history)+1, err)
		}
		history = append(history, e)
	}
	return history, nil
}
