package api

import (
	"encoding/base64"
	"io"
	"net/http"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A scenario runs on a cluster that it shares with others, in tasks of its own.
type scenario func(*testing.T, *localcluster.Cluster)

func TestKeylessCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	callerOf(t, c, 0).ok("Ledger/SetProvider", `{"name":"hotels"}`)
	for name, run := range map[string]scenario{
		"a retry adopts through any node": retryAdopts,
		"refusals carry their details":    refusalsCarryDetails,
		"bad input changes nothing":       badInputChangesNothing,
		"sizes":                           sizes,
		"JSON as people send it":          jsonAsPeopleSendIt,
		"browsers are kept out":           browsersAreKeptOut,
		"gRPC":                            overGRPC,
		"a long refusal over gRPC":        longRefusal,
		"a stream":                        overAStream,
		"a stream under contention":       streamsContend,
	} {
		t.Run(name, func(t *testing.T) { run(t, c) })
	}
	callerOf(t, c, 1).call("Admin/CreateKey", `{"name":"planted","role":"ROLE_OPERATOR"}`).fails("failed_precondition", "--certs")
	callerOf(t, c, 1).call("Admin/Init", `{}`).fails("already_exists", "")
}

func retryAdopts(t *testing.T, c *localcluster.Cluster) {
	a, b, d := callerOf(t, c, 0), callerOf(t, c, 1), callerOf(t, c, 2)
	a.ok("Ledger/SetProvider", `{"name":"inns"}`)
	first := a.begin("trip-1", "hotel", "a1")
	b.ok("Ledger/Decide", `{"attempt":%s,"decision":{"key":"city","value":"Um9tZQ=="}}`, first)
	token := d.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c1","provider":"inns","intent":{"kind":" Lodging "}}`, first).
		has("granted", "true", "claim.intent.kind", "lodging").get("claim.token")
	a.ok("Ledger/Renew", `{"attempts":[%s]}`, first).has("fenced", "")
	b.ok("Ledger/Release", `{"attempt":%s}`, first)

	d.ok("Ledger/Begin", `{"task":"trip-1","step":"hotel","attemptId":"a2","leaseMs":600000}`).
		has("attempt.epoch", "2", "decisions.0.value", "Um9tZQ==", "inherited.0.token", token, "inherited.0.state", "CLAIM_STATE_IN_DOUBT")
	second := `{"task":"trip-1","step":"hotel","epoch":2}`
	a.claim(second, "c2", 1, 2).fails("failed_precondition", "UNRESOLVED: ")

	chore := b.ok("Ledger/PollChores", `{"provider":"inns","wait_ms":30000}`).has("chores.0.claim.token", token).get("chores.0.id")
	d.ok("Ledger/Settle", `{"findings":[{"task":"trip-1","token":%q,"chore_id":%q,"outcome":"OUTCOME_EXISTS","receipt":"b2s="}]}`, token, chore).
		has("claims.0.state", "CLAIM_STATE_FOUND")
	a.ok("Ledger/Resolve", `{"attempt":%s,"token":%q,"resolution":"RESOLUTION_ADOPT"}`, second, token).has("claim.state", "CLAIM_STATE_COMMITTED")
	b.ok("Ledger/Finish", `{"attempt":%s,"result":"ZG9uZQ=="}`, second)
	for _, k := range []caller{a, b, d} {
		k.ok("Ledger/ListEffects", `{"task":"trip-1"}`).has("effects.0.claim.token", token, "effects.0.claim.receipt", "b2s=", "effects.1", "")
		k.ok("Ledger/Begin", `{"task":"trip-1","step":"hotel","attempt_id":"a3"}`).has("done", "true", "result", "ZG9uZQ==")
	}
}

func refusalsCarryDetails(t *testing.T, c *localcluster.Cluster) {
	k := callerOf(t, c, 1)
	refused := func(a answer, reason string) answer {
		t.Helper()
		return a.fails("failed_precondition", reason+": ").has("details.0.type", "intentledger.v1.Refusal", "details.0.debug.reason", "REASON_"+reason)
	}
	k.ok("Ledger/SetTask", `{"task":"trip-2","budgets":{"usd":100}}`)
	token := k.book("trip-2")
	old := `{"task":"trip-2","step":"hotel","epoch":1}`
	refused(k.call("Ledger/Begin", `{"task":"trip-2","step":"hotel","attempt_id":"other"}`), "BUSY")
	refused(k.claim(old, "c2", 5, 8), "CONFLICT").has("details.0.debug.claims.0.token", token)
	const car = `{"attempt":%s,"claim_id":"c3","intent":{"kind":"car"},"provider":%q,"budget":"usd","amount":101}`
	refused(k.call("Ledger/Claim", car, old, "hotels"), "OVER_BUDGET")
	k.call("Ledger/Claim", car, old, "nobody").fails("not_found", "nobody")

	retry := k.begin("trip-2", "hotel", "a2")
	refused(k.claim(old, "c4", 10, 11), "FENCED")
	refused(k.claim(retry, "c5", 10, 11), "DRIFT")
	k.claim(retry, "c6", 3, 6).has("granted", "", "claim.token", token)

	// One of these is forwarded, whichever node leads.
	for node := range c.Nodes {
		refused(callerOf(t, c, node).call("Ledger/Fail", `{"attempt":%s,"token":%q}`, old, token), "FENCED")
	}
}

func badInputChangesNothing(t *testing.T, c *localcluster.Cluster) {
	k := callerOf(t, c, 2)
	attempt := k.begin("trip-3", "hotel", "a1")
	const valid = `"claim_id":"c","provider":"hotels","intent":{"kind":"lodging"}`
	for fields, mention := range map[string]string{
		`"claim_id":"c","provider":"hotels"`:                                                      "intent.kind",
		`"claim_id":"c","provider":"hotels","intent":{"kind":"lodging","subjekt":"x"}`:            "subjekt",
		`"claim_id":"c","provider":"hotels","intent":{"kind":"lodging","span":{"from":4,"to":4}}`: "intent.span",
		`"claim_id":"","provider":"hotels","intent":{"kind":"lodging"}`:                           "claim_id",
		valid + `,"amount":-1`:                                 "amount",
		valid + `,"amount":"lots"`:                             "amount",
		valid + `,"request":"not base64!"`:                     "request",
		valid + `,"budget":"` + strings.Repeat("b", 257) + `"`: "budget",
		valid + `,"claimId":"again"`:                           "claimId",
		valid + `,`:                                            "unexpected",
	} {
		k.call("Ledger/Claim", `{"attempt":%s,%s}`, attempt, fields).fails("invalid_argument", mention)
	}
	k.call("Ledger/Begin", `{"task":"trip-3","step":"hotel","takeover":true}`).fails("invalid_argument", "attempt_id")
	k.call("Ledger/Nonsense", `{}`).fails("unimplemented", "")
	k.call("Admin/Vouch", `{}`).fails("invalid_argument", "node")

	k.ok("Ledger/GetTask", `{"task":"trip-3"}`).has("open", "")
	k.claim(attempt, "c", 1, 2).has("granted", "true", "claim.fence", "1")
}

func sizes(t *testing.T, c *localcluster.Cluster) {
	k := callerOf(t, c, 0)
	attempt := k.begin("trip-4", "hotel", "a1")
	token := k.claim(attempt, "c1", 1, 2).get("claim.token")
	payload := func(n int) string { return base64.StdEncoding.EncodeToString(make([]byte, n)) }
	const commit = `{"attempt":%s,"token":%q,"receipt":%q,"finish":true,"result":%q}`
	k.call("Ledger/Commit", commit, attempt, token, payload(1<<20+1), "").fails("invalid_argument", "receipt")

	huge := k.request("Ledger/Commit", strings.Repeat(" ", 12<<20+100))
	huge.Header.Set("Expect", "100-continue")
	k.send(huge).fails("resource_exhausted", "limit")
	unannounced := k.request("Ledger/Commit", "")
	unannounced.Body, unannounced.ContentLength = io.NopCloser(strings.NewReader(strings.Repeat(" ", 12<<20+100))), -1
	k.send(unannounced).fails("resource_exhausted", "larger")
	k.call("Ledger/Settle", `{"findings":[{}%s]}`, strings.Repeat(",{}", 1<<20)).fails("invalid_argument", "limit")
	padded := k.request("Ledger/GetTask", `{"task":"trip-4"}`)
	padded.Header.Set("Padding", strings.Repeat("x", 32<<10))
	if a := k.send(padded); a.status != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("large headers got %d %s", a.status, a.text)
	}

	k.ok("Ledger/Commit", commit, attempt, token, payload(1<<20), payload(1<<20)).has("finished", "true")
	if got := callerOf(t, c, 1).ok("Ledger/ListEffects", `{"task":"trip-4"}`).get("effects.0.claim.receipt"); got != payload(1<<20) {
		t.Errorf("a full receipt came back as %d characters", len(got))
	}
}

func jsonAsPeopleSendIt(t *testing.T, c *localcluster.Cluster) {
	k := callerOf(t, c, 0)
	k.ok("Ledger/GetTask", "\ufeff{\r\n\"task\": \"trip-5\"\r\n}\r\n")
	k.ok("Admin/Status", "").has("serving", "true")
	k.ok("Stream/GetRoutes", "{}").has("routes.0.partition", "1")
	as := func(contentType, body string) answer {
		req := k.request("Ledger/GetTask", body)
		req.Header.Set("Content-Type", contentType)
		req.Header.Set("Accept-Encoding", "gzip")
		return k.send(req)
	}
	as("application/json; charset=UTF-8", `{"task":"trip-5"}`).has("code", "")
	as("application/json; charset=utf-8", `{"task":"trip-5","tusk":1}`).fails("invalid_argument", "tusk")
	as("application/x-www-form-urlencoded", `{"task":"trip-5"}`).fails("invalid_argument", "Content-Type: application/json")
	if a := k.send(must(http.NewRequest(http.MethodGet, "http://"+k.addr+"/healthz", nil))); a.status != http.StatusOK {
		t.Errorf("/healthz: %d %s", a.status, a.text)
	}
}

func browsersAreKeptOut(t *testing.T, c *localcluster.Cluster) {
	k := callerOf(t, c, 0)
	const body = `{"task":"trip-6","budgets":{"usd":1}}`
	for name, disguise := range map[string]func(*http.Request){
		"another site":       func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		"another local port": func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-site") },
		"an older browser":   func(r *http.Request) { r.Header.Set("Origin", "http://shop.example") },
		"a local file":       func(r *http.Request) { r.Header.Set("Origin", "null") },
		"a rebound name": func(r *http.Request) {
			r.Host = "shop.example:7400"
			r.Header.Set("Origin", "http://"+r.Host)
			r.Header.Set("Sec-Fetch-Site", "same-origin")
		},
		"a name that looks local": func(r *http.Request) { r.Host = "127.0.0.1.shop.example" },
	} {
		req := k.request("Ledger/SetTask", body)
		disguise(req)
		if a := k.send(req); a.get("code") != "permission_denied" {
			t.Errorf("%s: %d %s", name, a.status, a.text)
		}
	}
	k.ok("Ledger/GetTask", `{"task":"trip-6"}`).has("budgets", "")
	req := k.request("Ledger/SetTask", body)
	req.Host = "localhost:7400"
	k.send(req).has("settingsVersion", "1")
}
