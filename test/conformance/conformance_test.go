package conformance

import (
	"cmp"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/client"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

const (
	// patience only bounds how long a failing scenario takes.
	patience = 30 * time.Second
	// atOnce is not tied to the number of CPUs, since scenarios mostly wait.
	atOnce = 8
)

var signals = map[string]syscall.Signal{"kill": syscall.SIGKILL, "pause": syscall.SIGSTOP, "resume": syscall.SIGCONT}

func driverCommand(t *testing.T) []string {
	t.Setenv("INTENTLEDGER_KEY", "")
	t.Setenv("INTENTLEDGER_CA", "")
	argv := strings.Fields(os.Getenv("CONFORMANCE_DRIVER"))
	if len(argv) == 0 {
		argv = []string{filepath.Join(t.TempDir(), "driver")}
		if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", argv[0], "./drivers/go").CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	return argv
}

func TestScenarios(t *testing.T) {
	argv := driverCommand(t)
	shared := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Secure: true})
	var all sync.WaitGroup
	turns := make(chan struct{}, atOnce)
	for _, script := range readScripts(t) {
		turns <- struct{}{}
		all.Go(func() {
			defer func() { <-turns }()
			t.Run(script.name, func(t *testing.T) {
				cluster := shared
				if script.uses("node") {
					cluster = clustertest.Start(t, 3)
				}
				play(t, script, cluster, argv)
			})
		})
	}
	all.Wait()
}

// scenario is a script being played.
type scenario struct {
	t        *testing.T
	cluster  *localcluster.Cluster
	ledger   *client.Client // The harness's own view.
	review   ledgerv1connect.ReviewClient
	began    time.Time
	argv     []string
	task     string
	world    *providers
	drivers  map[string]*process
	homes    map[string]string // The driver of each attempt.
	requests map[string]*request
	load     *load
	relays   []*clustertest.Relay // If there are any, all drivers use them.
	approval string               // That of the last question.
}

func newScenario(t *testing.T, cluster *localcluster.Cluster, argv []string) *scenario {
	ledger, err := client.New(client.Options{Addrs: cluster.Addrs(), Key: cluster.Credentials.Key, CAFile: cluster.Credentials.CAFile})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledger.Close)
	api, err := apiclient.New(cluster.Addrs()[0], cluster.Credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(api.Close)
	return &scenario{
		review: api.Review, began: time.Now(),
		t: t, cluster: cluster, ledger: ledger, argv: argv, task: rand.Text()[:8], world: newProviders(t),
		drivers: map[string]*process{}, homes: map[string]string{}, requests: map[string]*request{},
	}
}

func play(t *testing.T, script script, cluster *localcluster.Cluster, argv []string) {
	s := newScenario(t, cluster, argv)
	if script.uses("relay") {
		s.relays = []*clustertest.Relay{clustertest.StartRelay(t, cluster), clustertest.StartRelay(t, cluster)}
	} else if os.Getenv("CONFORMANCE_RELAY") != "" {
		s.relays = []*clustertest.Relay{clustertest.StartRelay(t, cluster)}
	}
	var lines []line
	for _, name := range []string{"harbour", "station"} {
		lines = append(lines, line{where: "setup", verb: "serve", args: fields{"provider": name}})
	}
	for _, l := range append(lines, script.lines...) {
		if problem := s.do(l); problem != "" {
			t.Fatalf("%s: %s: %s", l.where, l.verb, problem)
		}
	}
}

func (s *scenario) start(name, key string) {
	addrs, ca := s.cluster.Addrs(), s.cluster.Credentials.CAFile
	if len(s.relays) > 0 {
		addrs, ca = nil, ""
	}
	for _, r := range s.relays {
		addrs = append(addrs, r.Addr)
	}
	s.drivers[name] = spawn(s.t, s.argv, []string{"INTENTLEDGER_ADDR=" + strings.Join(addrs, ","), "INTENTLEDGER_KEY=" + key, "INTENTLEDGER_CA=" + ca}, s.world.asked)
}

func (s *scenario) driver(name string) *process {
	if s.drivers[name] == nil {
		s.start(name, s.cluster.Credentials.Key)
	}
	return s.drivers[name]
}

// complete fills in the defaults, and turns the scenario's names into real ones.
func (s *scenario) complete(args fields) fields {
	for key, value := range map[string]string{"attempt": "a", "task": s.task, "step": "hotel", "kind": "lodging", "provider": "harbour", "request": "room"} {
		if args[key] == nil {
			args[key] = value
		}
	}
	if opensSale := slices.Contains([]string{"book", "charge", "hold"}, args.text("purpose")); opensSale && args["currency"] == nil {
		args["currency"] = "usd"
	}
	for _, key := range []string{"request", "currency"} {
		if args[key] == "none" {
			delete(args, key)
		}
	}
	args["provider"] = s.task + "." + args.text("provider")
	if trip := args.text("trip"); trip != "" {
		args["task"] = s.task + "." + trip
	}
	if account := args.text("account"); account != "" {
		args["accounts"] = []string{s.task + "." + account}
	}
	if args["exclusive"] == true {
		args["subject"] = s.task // The scenarios share a namespace.
	}
	if args["request_bytes"] != nil {
		args["request"] = strings.Repeat("x", args.number("request_bytes"))
	}
	for _, key := range []string{"token", "needs", "replaces", "amends", "of"} {
		if args[key] != nil {
			args[key] = s.world.tokenOf(args.text(key))
		}
	}
	if args["approval"] == true {
		args["approval"] = s.approval
	}
	return args
}

// do plays a line, and returns what went wrong.
func (s *scenario) do(l line) (problem string) {
	of := s.requests[l.args.text("of")]
	if receipt := l.want.text("advice_names"); receipt != "" {
		delete(l.want, "advice_names")
		l.want["advice_has"] = "token " + cmp.Or(s.world.tokenOf(receipt), "of no effect")
	}
	var err error
	switch l.verb {
	case "await":
		return judge(of, l.want)
	case "pending":
		if len(of.reply) > 0 {
			return replyTo(of).mismatch(fields{"error": "no reply yet"})
		}
	case "abort":
		return judge(of.to.send("abort", fields{"target": of.id}), l.want)
	case "answer":
		select {
		case q := <-of.hanged:
			s.world.mu.Lock()
			defer s.world.mu.Unlock()
			if q.text("ask") == "wait" {
				of.to.answer(q, fields{})
				break
			}
			s.world.call(of, q, l.args.text("call"))
		case <-time.After(patience):
			return "no call hangs"
		}
	case "providers":
		s.world.mu.Lock()
		defer s.world.mu.Unlock()
		s.world.check, s.world.cancel = l.args.text("check"), l.args.text("cancel")
		s.world.keyLife = time.Duration(l.args.number("key_life_ms")) * time.Millisecond
		for _, send := range s.world.heldCancels {
			send()
		}
		s.world.heldCancels = nil
	case "settings":
		return eventually(func() string { return s.settings(s.complete(l.args).text("provider")).mismatch(l.want) })
	case "listed":
		return s.listed(s.complete(l.args).text("provider"), l.args.number("at_least_ms"))
	case "account":
		return s.account(s.task+"."+l.args.text("name"), l)
	case "fail_at_provider":
		s.world.end(s.complete(l.args).text("token"))
	case "close":
		request := &v1.CloseTaskRequest{Task: s.task, Note: "the trip is off", Cancel: true}
		_, err = s.review.CloseTask(s.t.Context(), request)
	case "expect":
		return eventually(func() string { return s.facts().mismatch(l.args) })
	case "ghost":
		args := s.complete(l.args)
		_, err = s.ledger.Do(s.t.Context(), &v1.Op{Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{
			Attempt: &v1.Attempt{Task: s.task, Step: args.text("step"), Epoch: uint64(args.number("epoch"))},
			ClaimId: rand.Text(), Intent: &v1.Intent{Kind: args.text("kind")}, Provider: args.text("provider"),
		}}})
	case "outage":
		err = clustertest.StartOutage(s.t.Context(), s.ledger, s.complete(l.args).text("provider"), s.task)
	case "by_hand":
		args := s.complete(l.args)
		finding := client.Finding{Outcome: client.Exists, Receipt: []byte(args.text("receipt"))}
		_, err = s.ledger.Settle(s.t.Context(), s.task, args.text("token"), finding, "rang the desk")
	case "driver":
		if l.args.text("do") == "start" {
			s.start(l.args.text("on"), l.args.text("key"))
			break
		}
		process := s.driver(l.args.text("on")).cmd.Process
		if err = process.Signal(signals[l.args.text("do")]); err == nil && l.args.text("do") == "pause" {
			_, err = syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil) // Its threads run on until they meet the signal.
		}
	case "node":
		n := s.cluster.Nodes[l.args.number("n")]
		err = map[string]func() error{"kill": n.Kill, "start": n.Start, "pause": n.Pause, "resume": n.Resume}[l.args.text("do")]()
		if err == nil && l.args.text("do") == "start" {
			err = s.cluster.WaitServing(s.t.Context())
		}
	case "relay":
		switch r, do := s.relays[l.args.number("n")], l.args.text("do"); do {
		case "kill":
			r.Kill()
		case "start":
			err = r.Start()
		default:
			err = r.Signal(signals[do])
		}
	case "load":
		s.startLoad(l.args.number("callers"), cmp.Or(l.args.text("by"), "run"))
	case "progress":
		return s.progress()
	case "audit":
		return s.audit()
	case "sleep":
		time.Sleep(time.Duration(l.args.number("ms")) * time.Millisecond)
	default:
		args := s.complete(l.args)
		if l.verb == "begin" {
			s.homes[args.text("attempt")] = args.text("on")
		}
		r := s.driver(cmp.Or(args.text("on"), s.homes[args.text("attempt")], "main")).send(l.verb, args)
		if l.verb == "pause" {
			reply := replyTo(r)
			if strings.Contains(reply.text("message"), "unknown op") {
				s.t.Skip("this SDK pauses only through its adapters")
			}
			s.approval = reply.text("approval")
			return reply.mismatch(l.want)
		}
		if l.label == "" {
			reply := replyTo(r)
			s.approval = cmp.Or(reply.text("approval"), s.approval)
			return judgeReply(reply, l.want)
		}
		s.requests[l.label] = r
	}
	if err != nil {
		return err.Error()
	}
	return ""
}

func (s *scenario) facts() fields {
	task, err := s.ledger.GetTask(s.t.Context(), s.task)
	if err != nil {
		return fields{"error": err}
	}
	var open, loose []any
	for _, c := range task.Open {
		open = append(open, strings.ToLower(strings.TrimPrefix(c.State.String(), "CLAIM_STATE_")))
		for _, end := range c.LooseEnds {
			loose = append(loose, strings.ToLower(strings.TrimPrefix(end.String(), "LOOSE_END_")))
		}
	}
	facts := s.world.facts()
	facts["open"], facts["loose"] = open, loose
	return facts
}

func judge(r *request, want fields) string { return judgeReply(replyTo(r), want) }

func judgeReply(reply, want fields) string {
	reply["provider"] = short(reply.text("provider"))
	return reply.mismatch(want)
}

func replyTo(r *request) fields {
	select {
	case reply, ok := <-r.reply:
		if !ok {
			return fields{"error": "the driver exited"}
		}
		return reply
	case <-time.After(patience):
		return fields{"error": "no reply"}
	}
}

func eventually(problem func() string) string {
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		if p := problem(); p == "" || time.Now().After(deadline) {
			return p
		}
	}
}
