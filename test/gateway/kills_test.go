package gateway

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"intentledger/client"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

var (
	kills = flag.Int("kills", 12, "how many agents, gateways and nodes TestTheSupportAgent kills")
	seed  = flag.Uint64("seed", 1, "chooses its victims and the times between them")
)

// A desk is the support agent's fleet: a queue that delivers each order until a run of the agent succeeds.
type desk struct {
	*testing.T
	agents map[string][]string // By language, how to start one.

	mu       sync.Mutex
	gateways []*process
	running  map[*exec.Cmd]context.CancelFunc
	told     map[string][]string // By order, what its successful runs say that they wrote to the customer.
	runs     map[string]int      // By language, those runs.
	met      map[[2]string]bool  // By order and provider, the calls that were out when their gateway was killed.
	orders   atomic.Int64
	seeds    atomic.Int64
}

func agentsOnThisMachine(t *testing.T) map[string][]string {
	agents := map[string][]string{"python": {"python3", supportFolder + "agent.py"}, "curl": {"sh", supportFolder + "agent.sh"}}
	if _, err := exec.LookPath("javac"); err != nil {
		t.Log("there is no javac, so no agent runs in Java")
		return agents
	}
	classes := t.TempDir()
	if out, err := exec.Command("javac", "-d", classes, supportFolder+"Agent.java").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	agents["java"] = []string{"java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", classes, "Agent"}
	return agents
}

// deliver runs the agent, in any language and with new choices each time, until one run succeeds.
func (d *desk) deliver(order string) {
	languages := slices.Sorted(maps.Keys(d.agents))
	var out []byte
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(200 * time.Millisecond) {
		choices := d.seeds.Add(1)
		language := languages[choices%int64(len(languages))]
		ctx, kill := context.WithCancel(d.Context())
		d.mu.Lock()
		argv := append(slices.Clone(d.agents[language]), d.gateways[rand.N(len(d.gateways))].url, order, "case-1", fmt.Sprint(choices))
		agent := exec.CommandContext(ctx, argv[0], argv[1:]...) // The curl of a shell that is killed lives on, as a request in transit does.
		d.running[agent] = kill
		d.mu.Unlock()
		var err error
		out, err = agent.CombinedOutput()
		kill()
		d.mu.Lock()
		if delete(d.running, agent); err == nil {
			d.told[order], d.runs[language] = append(d.told[order], string(out)), d.runs[language]+1
		}
		if d.mu.Unlock(); err == nil {
			return
		}
	}
	d.Errorf("%s was not done in two minutes: %s", order, out)
}

// work takes new orders until ctx ends. Every third is delivered twice at once.
func (d *desk) work(ctx context.Context) {
	for ctx.Err() == nil {
		number := d.orders.Add(1)
		order := fmt.Sprint("order-", number)
		var twin sync.WaitGroup
		if number%3 == 0 {
			twin.Go(func() { d.deliver(order) })
		}
		d.deliver(order)
		twin.Wait()
	}
}

func (d *desk) killAgent() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for agent, kill := range d.running {
		kill()
		delete(d.running, agent)
		return true
	}
	return false
}

func (d *desk) replaceGateway(i int, start func(int) *process) {
	d.gateways[i].kill()
	fresh := start(i)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gateways[i] = fresh
}

func restart(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node) {
	err := node.Kill()
	if time.Sleep(500 * time.Millisecond); err == nil {
		err = node.Start()
	}
	if err == nil {
		err = cluster.WaitServing(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheSupportAgentUnderKills(t *testing.T) {
	t.Parallel()
	cluster, mocks := clustertest.Start(t, 3), startMocks(t, "DELAY=0.15")
	wire := newTripwire(t, mocks)
	start := func(i int) *process {
		return startGateway(t, cluster.Addrs(), supportFolder+"apis.json", []string{fmt.Sprint("MOCKS=", wire.url, "/", i)})
	}
	d := &desk{
		T: t, agents: agentsOnThisMachine(t), gateways: []*process{start(0), start(1), start(2)},
		running: map[*exec.Cmd]context.CancelFunc{}, told: map[string][]string{}, runs: map[string]int{}, met: map[[2]string]bool{},
	}
	taking, stop := context.WithCancel(t.Context())
	defer stop()
	var workers sync.WaitGroup
	for range min(*kills/2, 16) {
		workers.Go(func() { d.work(taking) })
	}
	dice, killed := rand.New(rand.NewPCG(*seed, 0)), map[string]int{}
	for done := 0; done < *kills; {
		time.Sleep(time.Duration(300+dice.IntN(900)) * time.Millisecond)
		victim := []string{"gateways", "agents", "gateways", "agents", "nodes"}[done%5]
		switch victim {
		case "gateways":
			// Each path in turn, before and after it acts. The gateway's other requests are wherever they happen to be.
			n := killed[victim]
			path := []string{"/desk/tickets", "/payments/refunds", "/mail/send", "/desk/sandboxes"}[n%4]
			order := wire.during(t, path, (n+n/4)%2 == 0, func(i int) { d.replaceGateway(i, start) })
			d.met[[2]string{order, strings.Split(path, "/")[1]}] = true
		case "nodes":
			restart(t, cluster, cluster.Nodes[dice.IntN(len(cluster.Nodes))])
		default:
			if !d.killAgent() {
				continue
			}
		}
		killed[victim]++
		done++
	}
	stop()
	workers.Wait()
	t.Logf("killed %v; %d orders were done, by these runs: %v", killed, len(d.told), d.runs)
	d.judge(connect(t, cluster.Addrs()), mocks)
}

type entry struct {
	ID, Path, Order, Text string
	Cents                 int
	Deleted               bool
}

func (d *desk) judge(ledger *client.Client, mocks string) {
	res, err := http.Get(mocks + "/books")
	if err != nil {
		d.Fatal(err)
	}
	defer res.Body.Close()
	var books []entry
	if err := json.NewDecoder(res.Body).Decode(&books); err != nil {
		d.Fatal(err)
	}
	made := map[[2]string][]entry{}
	for _, e := range books {
		made[[2]string{e.Order, e.Path}] = append(made[[2]string{e.Order, e.Path}], e)
	}
	var assumed, lost, retried int
	for order, told := range d.told {
		standing, err := ledger.Standing(d.Context(), order)
		if err != nil {
			d.Fatal(err)
		}
		if task, err := ledger.GetTask(d.Context(), order); err != nil || len(task.Open) > 0 || len(standing.Effects) != 4 {
			d.Errorf("%s has %d effects on record, and these wait or are listed: %v, %v", order, len(standing.Effects), task.GetOpen(), err)
		}
		isAssumed := false
		for _, effect := range standing.Effects {
			if isAssumed = isAssumed || effect.Claim.Assumed; effect.Claim.Assumed && effect.Claim.Provider != "mail" {
				d.Errorf("%s assumes %v", order, effect.Claim)
			}
			if effect.Claim.CommitEpoch > 1 {
				retried++
			}
			if effect.Claim.CommitEpoch > 1 || effect.Claim.Assumed {
				delete(d.met, [2]string{order, effect.Claim.Provider})
			}
		}
		refunds, tickets := made[[2]string{order, "/payments/refunds"}], made[[2]string{order, "/desk/tickets"}]
		sandboxes, mails := made[[2]string{order, "/desk/sandboxes"}], made[[2]string{order, "/mail/send"}]
		if len(refunds) != 1 || len(tickets) != 1 || len(sandboxes) != 1 || len(mails) > 1 || len(mails) == 0 && !isAssumed || tickets[0].Deleted || sandboxes[0].Deleted {
			d.Errorf("%s has the refunds %v, the tickets %v, the sandboxes %v and the mails %v", order, refunds, tickets, sandboxes, mails)
			continue
		}
		if isAssumed {
			assumed, lost = assumed+1, lost+1-len(mails)
		}
		for _, mail := range mails {
			told = append(told, mail.Text)
		}
		truth := fmt.Sprintf("Refunded %d; see ticket %s ", refunds[0].Cents, tickets[0].ID)
		if i := slices.IndexFunc(told, func(text string) bool { return !strings.HasPrefix(text, truth) }); i >= 0 {
			d.Errorf("%s: the books say %q, and an agent %q", order, truth, told[i])
		}
	}
	d.Logf("%d effects were settled by a later attempt; %d mails are assumed, of which %d never arrived", retried, assumed, lost)
	if len(d.met) > 0 {
		d.Errorf("these calls lost their gateway, and were neither settled by a later attempt nor assumed: %v", d.met)
	}
	if retried == 0 || len(d.runs) != len(d.agents) {
		d.Error("no kill met a call, or an agent never succeeded")
	}
}
