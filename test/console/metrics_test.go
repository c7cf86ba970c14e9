package console

import (
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type watched struct {
	*localcluster.Cluster
	t *testing.T
}

// A head has the status 0 if there was no response.
type head struct {
	status int
	header http.Header
}

func (c watched) get(node int, path, key string) (head, string) {
	scheme, transport := "http://", &http.Transport{DisableKeepAlives: true}
	if c.Credentials.CAFile != "" {
		scheme, transport.TLSClientConfig = "https://", &tls.Config{RootCAs: must(certs.LoadPool(c.Credentials.CAFile))}
	}
	req := must(http.NewRequest(http.MethodGet, scheme+c.Nodes[node].Addr+path, nil))
	req.Header.Set("Authorization", "Bearer "+key)
	res, err := transport.RoundTrip(req)
	if err != nil {
		return head{}, err.Error()
	}
	defer res.Body.Close()
	return head{res.StatusCode, res.Header}, string(must(io.ReadAll(res.Body)))
}

// scrape joins the metrics of the running nodes.
func (c watched) scrape() (all string) {
	for i, n := range c.Nodes {
		if n.Running() {
			_, text := c.get(i, "/metrics", c.Credentials.Key)
			all += text + "\n"
		}
	}
	return all
}

// sumIn adds up the series that begin so.
func sumIn(text, series string) (sum float64) {
	for line := range strings.SplitSeq(text, "\n") {
		if strings.HasPrefix(line, "intentledger_"+series) {
			sum += must(strconv.ParseFloat(line[strings.LastIndex(line, " ")+1:], 64))
		}
	}
	return sum
}

func (c watched) sum(series string) float64 { return sumIn(c.scrape(), series) }

// await polls, because a leader's series are at no node while its partition changes hands.
func (c watched) await(series string, holds func(float64) bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(c.sum(series)); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("%s stays at %v", series, c.sum(series))
		}
	}
}

func (c watched) reaches(series string, want float64) {
	c.t.Helper()
	c.await(series, func(sum float64) bool { return sum == want })
}

// stays demands that series keep their values, except across a change of leader.
func (c watched) stays(want map[string]float64) {
	c.t.Helper()
	reachAll := func() {
		for series, value := range want {
			c.reaches(series, value)
		}
	}
	for {
		elections := c.sum("elections_won_total")
		reachAll()
		flicker := c.firstChange(want)
		if flicker == "" {
			return
		}
		// A hand-over is counted once it has ended, which is when the series are back.
		if reachAll(); c.sum("elections_won_total") == elections {
			c.t.Fatalf("%s, though no leader changed", flicker)
		}
	}
}

func (c watched) firstChange(want map[string]float64) string {
	for range 25 {
		text := c.scrape()
		for series, value := range want {
			if got := sumIn(text, series); got != value {
				return fmt.Sprintf("%s went from %v to %v", series, value, got)
			}
		}
		time.Sleep(20 * time.Millisecond)
	}
	return ""
}

// claim has the task's first attempt claim at a provider, and returns the token.
func claim(t *testing.T, api *apiclient.Client, task, provider string, leaseMs uint32) string {
	must(api.Ledger.SetProvider(t.Context(), &v1.SetProviderRequest{Name: provider}))
	began := must(api.Ledger.Begin(t.Context(), &v1.BeginRequest{Task: task, Step: "s", AttemptId: "a", LeaseMs: leaseMs}))
	request := &v1.ClaimRequest{Attempt: began.Attempt, ClaimId: "c", Provider: provider, Intent: &v1.Intent{Kind: "lodging"}}
	return must(api.Ledger.Claim(t.Context(), request)).Claim.Token
}

func TestMetricsFollowAClaimAndTheLossOfNodes(t *testing.T) {
	t.Parallel()
	c := watched{clustertest.StartWith(t, localcluster.Options{ExtraArgs: []string{"--log-format", "json"}}), t}
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	const provider, label = "ho\"tels\n\\", `{ledger_namespace="default",provider="ho\"tels\n\\"}`
	claim(t, api, "private-live", provider, 600_000)
	token := claim(t, api, "private-lost", provider, 3000)
	for _, refused := range []string{"private-live", ""} {
		if _, err := api.Ledger.Begin(t.Context(), &v1.BeginRequest{Task: refused, Step: "s", AttemptId: "b"}); err == nil {
			t.Fatalf("%q began", refused)
		}
	}
	c.stays(map[string]float64{
		`operations_total{method="Begin",outcome="ok"}`:               2,
		`operations_total{method="Begin",outcome="busy"}`:             1,
		`operations_total{method="Begin",outcome="invalid_argument"}`: 1,
		`operation_seconds_count{method="Claim"}`:                     2,
		`claims_waiting{state="in_doubt"}`:                            1,
		"provider_claims_waiting" + label:                             1,
		"provider_chores_queued" + label:                              1,
		"provider_chores_unattended" + label:                          1,
		"attempts_live":                                               1,
		"lease_expiries_total":                                        1,
		"partitions_led":                                              12,
		"directory_led":                                               1,
	})
	for _, series := range []string{"oldest_claim_seconds", "log_sync_seconds_sum", "elections_won_total", "operation_seconds_sum"} {
		c.await(series, func(sum float64) bool { return sum > 0 && sum < 600 })
	}
	for _, outcome := range []v1.Outcome{v1.Outcome_OUTCOME_BARRED, v1.Outcome_OUTCOME_EXISTS, v1.Outcome_OUTCOME_KEPT} {
		finding := &v1.Finding{Task: "private-lost", Token: token, Outcome: outcome, Manual: true, Note: "why"}
		must(api.Ledger.Settle(t.Context(), &v1.SettleRequest{Findings: []*v1.Finding{finding}}))
	}
	c.stays(map[string]float64{"late_effects_total": 1})
	_, text := c.get(0, "/metrics", "")
	checkNames(t, text)
	checkAlerts(t, text)

	if err := c.Nodes[2].Kill(); err != nil {
		t.Fatal(err)
	}
	c.stays(map[string]float64{"peers_silent": 2, "partitions_led": 12, `claims_waiting{state="duplicate"}`: 1, "claims_waiting": 1})
	if res, why := c.get(0, "/readyz", ""); res.status != http.StatusOK {
		t.Errorf("with a majority: %s", why)
	}
	if err := c.Nodes[1].Kill(); err != nil {
		t.Fatal(err)
	}
	c.reaches("partitions_leaderless", 12)
	if res, _ := c.get(0, "/readyz", ""); res.status != http.StatusServiceUnavailable {
		t.Errorf("with no majority: %d", res.status)
	}
	for line := range strings.Lines(string(must(os.ReadFile(c.Nodes[2].LogFile)))) {
		if !json.Valid([]byte(line)) {
			t.Errorf("the log has %q", line)
		}
	}

	// An emptied disk waits for word from the node that is still down.
	if err := errors.Join(os.RemoveAll(c.Nodes[2].Data), c.Nodes[2].Start()); err != nil {
		t.Fatal(err)
	}
	c.reaches("replicas_waiting", 13)
}

func TestMetricsAndListsFollowAPendingAndAnUnfoundedEffect(t *testing.T) {
	t.Parallel()
	c, ctx := watched{clustertest.Start(t, 3), t}, t.Context()
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	listed := func(pending bool, want map[string]v1.Wait) {
		t.Helper()
		got := map[string]v1.Wait{}
		for _, waiting := range must(api.Review.ListWaiting(ctx, &v1.ListWaitingRequest{Pending: pending})).Claims {
			got[waiting.Claim.Token] = waiting.Wait
		}
		if !maps.Equal(got, want) {
			t.Errorf("listed are %v, want %v", got, want)
		}
	}
	hotel, a := claim(t, api, "trip", "p", 600_000), &v1.Attempt{Task: "trip", Step: "s", Epoch: 1}
	must(api.Ledger.Commit(ctx, &v1.CommitRequest{Attempt: a, Token: hotel}))
	request := &v1.ClaimRequest{Attempt: a, ClaimId: "pay", Provider: "p", Intent: &v1.Intent{Kind: "charge"}, Needs: []*v1.Need{{Token: hotel}}}
	charge := must(api.Ledger.Claim(ctx, request)).Claim.Token
	must(api.Ledger.Commit(ctx, &v1.CommitRequest{Attempt: a, Token: charge, Pending: true, Finish: true}))
	c.stays(map[string]float64{"effects_pending": 1, "effects_unfounded": 0, "provider_claims_waiting": 0})
	listed(true, map[string]v1.Wait{charge: v1.Wait_WAIT_PENDING})

	must(api.Ledger.Report(ctx, &v1.ReportRequest{Token: charge, Outcome: v1.Report_REPORT_CONFIRMED}))
	must(api.Ledger.Report(ctx, &v1.ReportRequest{Token: hotel, Outcome: v1.Report_REPORT_ENDED}))
	c.stays(map[string]float64{"effects_pending": 0, "effects_unfounded": 2, `operations_total{method="Report",outcome="ok"}`: 2})
	listed(false, map[string]v1.Wait{charge: v1.Wait_WAIT_UNFOUNDED, hotel: v1.Wait_WAIT_LOOSE_END})

	accepted := &v1.Finding{Task: "trip", Token: charge, Outcome: v1.Outcome_OUTCOME_KEPT, Manual: true, Note: "a fee"}
	must(api.Ledger.Settle(ctx, &v1.SettleRequest{Findings: []*v1.Finding{accepted}}))
	c.stays(map[string]float64{"effects_unfounded": 1})

	givenUp := &v1.Finding{Task: "trip", Token: hotel, Outcome: v1.Outcome_OUTCOME_CANCELLED, Manual: true, Note: "the trip is off"}
	must(api.Ledger.Settle(ctx, &v1.SettleRequest{Findings: []*v1.Finding{givenUp}}))
	c.stays(map[string]float64{"effects_unfounded": 0, "provider_claims_waiting": 0})
}

func TestACallThatHangsIsListedUntilItIsFenced(t *testing.T) {
	if testing.Short() {
		t.Skip("a call is listed only after a minute")
	}
	t.Parallel()
	c := watched{clustertest.StartWith(t, localcluster.Options{Nodes: 1}), t}
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	claim(t, api, "trip", "hotels", 600_000)
	c.stays(map[string]float64{"calls_hanging": 0})
	time.Sleep(time.Minute)
	c.reaches("calls_hanging", 1)
	if claims := must(api.Review.ListWaiting(t.Context(), &v1.ListWaitingRequest{})).Claims; len(claims) != 1 || claims[0].Wait != v1.Wait_WAIT_CALL_HANGS {
		t.Errorf("listed are %v", claims)
	}
	must(api.Review.FenceAttempt(t.Context(), &v1.FenceAttemptRequest{Attempt: &v1.Attempt{Task: "trip", Step: "s", Epoch: 1}, Note: "it hangs"}))
	c.stays(map[string]float64{"calls_hanging": 0, `claims_waiting{state="in_doubt"}`: 1, "attempts_live": 0})
}

// checkNames holds a scrape to Prometheus's conventions, and the manual to the scrape.
func checkNames(t *testing.T, text string) {
	if problems := must(promlint.New(strings.NewReader(text)).Lint()); len(problems) > 0 {
		t.Error(problems)
	}
	if strings.Contains(text, "private") {
		t.Error("a task is named")
	}
	if !strings.Contains(text, "\ngo_goroutines ") {
		t.Error("the runtime's series lack their usual names")
	}
	manual := string(must(os.ReadFile("../../docs/monitoring.md")))
	for _, family := range regexp.MustCompile(`# TYPE (\S+)`).FindAllStringSubmatch(text, -1) {
		name, ours := strings.CutPrefix(family[1], "intentledger_")
		ofRuntime := strings.HasPrefix(family[1], "go_") || strings.HasPrefix(family[1], "process_")
		documented := ours && strings.Contains(manual, "`"+name+"`")
		if !ofRuntime && !documented {
			t.Errorf("%s lacks the prefix, or is not in the manual", family[1])
		}
	}
}

// checkAlerts demands that every series that an alert uses is in a keyless node's scrape, or is one that TLS adds.
func checkAlerts(t *testing.T, keyless string) {
	secured := watched{clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true}), t}
	var withTLS string
	for deadline := time.Now().Add(time.Minute); !strings.Contains(withTLS, "# TYPE") && time.Now().Before(deadline); {
		withTLS = secured.scrape()
	}
	checkNames(t, withTLS)
	text := keyless + withTLS
	for _, name := range regexp.MustCompile(`intentledger_\w+`).FindAllString(string(must(os.ReadFile("../../deploy/alerts.yml"))), -1) {
		if !strings.Contains(text, "\n"+name+" ") && !strings.Contains(text, "\n"+name+"{") {
			t.Errorf("an alert uses %s, which is not served", name)
		}
	}
}

func TestWhoMaySeeWhat(t *testing.T) {
	t.Parallel()
	c := watched{clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true}), t}
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	claim(t, api, "trip", "hotels", 3000)
	c.reaches("claims_waiting", 1)
	for path, want := range map[string]int{
		"/metrics": 401, "/console/whoami": 401, "/readyz": 200, "/": 200, "/console/main.js": 200, "/console/..%2fconsole.go": 400,
	} {
		if res, _ := c.get(0, path, ""); res.status != want {
			t.Errorf("a stranger gets %d from %s", res.status, path)
		}
	}
	c.reaches(`requests_refused_total{code="unauthenticated"}`, 2)
	if res, _ := c.get(0, "/", ""); !strings.HasPrefix(res.header.Get("Content-Security-Policy"), "default-src 'none'; script-src 'self';") {
		t.Errorf("the console's headers are %v", res.header)
	}
	for namespace, label := range map[string]string{"default": `provider="hotels"} 1`, "other": `provider=""} 1`} {
		key := must(api.Admin.CreateKey(t.Context(), &v1.CreateKeyRequest{Name: namespace, Namespace: namespace, Role: v1.Role_ROLE_READER}))
		if _, text := c.get(0, "/metrics", key.Secret); !strings.Contains(text, label) || namespace == "other" && strings.Contains(text, "hotels") {
			t.Errorf("a reader in %s gets the wrong providers", namespace)
		}
	}
}

func TestMovesShowUntilTheyEnd(t *testing.T) {
	t.Parallel()
	c := watched{clustertest.StartWith(t, localcluster.Options{Nodes: 4, Racks: 4}), t}
	api := must(apiclient.New(c.Nodes[0].Addr, c.Credentials))
	defer api.Close()
	must(api.Admin.Drain(t.Context(), &v1.DrainRequest{Node: c.Nodes[3].Name}))
	c.await("replicas_moving", func(sum float64) bool { return sum > 0 })
	c.reaches("replicas_moving", 0)
}
