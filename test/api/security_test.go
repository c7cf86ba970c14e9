package api

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWith(t, localcluster.Options{Secure: true, ExtraArgs: []string{"--log-level", "debug"}})
	for name, run := range map[string]scenario{
		"strangers":                 strangersAreRefused,
		"roles":                     rolesAreEnforced,
		"reviewing":                 reviewRespectsRolesAndNamespaces,
		"an import's token":         anImportHidesNoClaimOfAnotherNamespace,
		"namespaces":                namespacesAreApart,
		"a namespace's operator":    operatorStaysInItsNamespace,
		"bad keys":                  badKeysAreNotMade,
		"revocation":                revocationEndsStreamsAndWaits,
		"secrets are not left over": secretsStayOutOfFiles,
	} {
		t.Run(name, func(t *testing.T) { run(t, c) })
	}
	t.Run("the first key", func(t *testing.T) { firstKeyRetires(t, c) })
}

// newKey makes a key through k, and returns a caller that uses it.
func (k caller) newKey(name, namespace, role string) caller {
	k.t.Helper()
	return k.withKey(k.ok("Admin/CreateKey", `{"name":%q,"namespace":%q,"role":"ROLE_%s"}`, name, namespace, role).get("secret"))
}

func (k caller) at(n *localcluster.Node) caller {
	k.addr = n.Addr
	return k
}

func strangersAreRefused(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 0)
	services := []struct{ name, methods string }{
		{"Ledger", "Begin Renew Decide Finish Release Claim Commit Fail Resolve SetTask GetTask ListEffects SetProvider PollChores Settle"},
		{"Stream", "GetRoutes"},
		{"Admin", "Init Status Vouch CreateKey RevokeKey ListKeys"},
	}
	for _, service := range services {
		for method := range strings.FieldsSeq(service.methods) {
			root.withKey("").call(service.name+"/"+method, `{}`).fails("unauthenticated", "Authorization: Bearer")
		}
	}
	for _, key := range []string{"nonsense", apikey.New(), root.key[:len(root.key)-1]} {
		root.withKey(key).call("Admin/Status", `{}`).fails("unauthenticated", "unknown")
		if _, err := roundTrip(root.withKey(key).exchange(), batch(&v1.Op{}), 1); status.Code(err) != codes.Unauthenticated {
			t.Errorf("a stream got %v", err)
		}
	}
	for name, trust := range map[string]*tls.Config{"plain HTTP": nil, "without the CA": {}} {
		k := root
		k.trust = trust
		if a := k.call("Admin/Status", `{}`); a.status == http.StatusOK {
			t.Errorf("%s: %s", name, a.text)
		}
	}
}

func rolesAreEnforced(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 0)
	// Each key is used at once, at another node than the one that made it.
	operator := root.newKey("roles-operator", "roles", "OPERATOR").at(c.Nodes[1])
	operator.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	agent := root.newKey("roles-agent", "roles", "AGENT").at(c.Nodes[2])
	token := agent.book("trip")
	reader := root.newKey("roles-reader", "roles", "READER").at(c.Nodes[1])
	reader.ok("Ledger/ListEffects", `{"task":"trip"}`).has("effects.0.claim.token", token)
	reader.ok("Admin/Status", `{}`)

	for method := range strings.FieldsSeq("Begin Renew Decide Finish Release Claim Commit Fail Resolve SetTask PollChores Settle") {
		reader.call("Ledger/"+method, `{}`).fails("permission_denied", "agent role")
	}
	for _, k := range []caller{reader, agent} {
		for _, method := range []string{"Ledger/SetProvider", "Admin/Init", "Admin/Vouch", "Admin/CreateKey", "Admin/ListKeys"} {
			k.call(method, `{}`).fails("permission_denied", "operator role")
		}
		k.call("Admin/RevokeKey", `{"name":"roles-reader"}`).fails("permission_denied", "operator role")
	}
	look := &v1.Op{Id: 2, Request: &v1.Op_GetTask{GetTask: &v1.GetTaskRequest{Task: "trip"}}}
	if got := must(roundTrip(reader.exchange(), batch(beginOp(1, "trip", "car", "a1", 0), look), 2)); got[1].GetError().GetCode() != uint32(codes.PermissionDenied) || got[2].GetGetTask() == nil {
		t.Errorf("a reader's stream got %v", got)
	}

	attempt := agent.begin("doubt", "hotel", "a1")
	token = agent.claim(attempt, "c1", 1, 2).get("claim.token")
	agent.ok("Ledger/Fail", `{"attempt":%s,"token":%q}`, attempt, token)
	const byHand = `{"findings":[{"task":"doubt","token":%q,"outcome":"OUTCOME_BARRED","manual":true,"note":"phoned them"}]}`
	agent.call("Ledger/Settle", byHand, token).fails("permission_denied", "operator role")
	reader.ok("Ledger/GetTask", `{"task":"doubt"}`).has("open.0.state", "CLAIM_STATE_IN_DOUBT")
	operator.ok("Ledger/Settle", byHand, token).has("claims.0.state", "CLAIM_STATE_VOID")

	const outside = `{"task":"outside","provider":"hotels","intent":{"kind":"lodging"}%s}`
	reader.call("Review/Import", outside, `,"observed":true`).fails("permission_denied", "agent role")
	agent.call("Review/Import", outside, ``).fails("permission_denied", "operator role")
	agent.call("Review/Import", outside, `,"observed":true,"follows":{"token":"`+token+`","how":"SUCCESSION_AMEND"}`).fails("permission_denied", "operator role")
	agent.ok("Review/Import", outside, `,"observed":true`).has("imported", "true")
}

func namespacesAreApart(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 0)
	north, south := root.newKey("north", "north", "OPERATOR"), root.newKey("south", "south", "OPERATOR")
	north.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	token := north.book("trip")
	for _, other := range []caller{south, root} {
		other.ok("Ledger/ListEffects", `{"task":"trip"}`).has("effects", "")
	}
	south.claim(south.begin("trip", "hotel", "a1"), "c1", 3, 6).fails("not_found", "hotels")
	south.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	if south.book("trip") == token {
		t.Error("two namespaces were given one token, which a provider that both use would take for a repeat")
	}

	attempt := north.begin("doubt", "hotel", "a1")
	token = north.claim(attempt, "c1", 1, 2).get("claim.token")
	south.ok("Ledger/Renew", `{"attempts":[%s]}`, attempt).has("fenced.0.task", "doubt")
	north.ok("Ledger/Fail", `{"attempt":%s,"token":%q}`, attempt, token)
	eventually(t, "the chore is queued", func() bool { return north.ok("Admin/Status", `{}`).get("providers.0.namespace") == "north" })
	south.ok("Admin/Status", `{}`).has("providers", "")
	south.ok("Ledger/PollChores", `{"provider":"hotels","wait_ms":200}`).has("chores", "")
	south.call("Ledger/Settle", `{"findings":[{"task":"doubt","token":%q,"outcome":"OUTCOME_BARRED","manual":true,"note":"n"}]}`, token)
	north.ok("Ledger/PollChores", `{"provider":"hotels","wait_ms":30000}`).has("chores.0.claim.token", token, "chores.0.claim.state", "CLAIM_STATE_IN_DOUBT")
}

func operatorStaysInItsNamespace(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 1)
	east, west := root.newKey("east", "east", "OPERATOR"), root.newKey("west", "west", "OPERATOR")
	east.ok("Admin/CreateKey", `{"name":"east-agent","role":"ROLE_AGENT"}`).has("key.namespace", "east")
	east.ok("Admin/ListKeys", `{}`).has("keys.0.name", "east", "keys.1.name", "east-agent", "keys.2", "")
	for _, namespace := range []string{"west", "*"} {
		east.call("Admin/CreateKey", `{"name":"mole","namespace":%q,"role":"ROLE_OPERATOR"}`, namespace).fails("permission_denied", "whole cluster")
	}
	east.call("Admin/Vouch", `{"node":"n0","accept_data_loss":true}`).fails("permission_denied", "whole cluster")
	east.call("Admin/Init", `{}`).fails("permission_denied", "whole cluster")
	for _, name := range []string{"west", apikey.FirstName(apikey.HashOf(root.key))} {
		east.call("Admin/RevokeKey", `{"name":%q}`, name).fails("not_found", name)
	}
	east.call("Admin/CreateKey", `{"name":"west","role":"ROLE_READER"}`).fails("already_exists", "west")
	west.ok("Admin/ListKeys", `{}`).has("keys.0.role", "ROLE_OPERATOR", "keys.0.revoked", "")
	east.ok("Admin/RevokeKey", `{"name":"east-agent"}`)
}

func badKeysAreNotMade(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 2)
	before := root.ok("Admin/ListKeys", `{}`).get("keys")
	for body, field := range map[string]string{
		`{"role":"ROLE_AGENT"}`:                         "name",
		`{"name":"two\nlines","role":"ROLE_AGENT"}`:     "name",
		`{"name":"first-00000000","role":"ROLE_AGENT"}`: "name",
		`{"name":"k"}`:          "role",
		`{"name":"k","role":4}`: "role",
		`{"name":"k","namespace":"a b","role":"ROLE_AGENT"}`: "namespace",
		`{"name":"k","namespace":"*","role":"ROLE_AGENT"}`:   "namespace",
	} {
		root.call("Admin/CreateKey", "%s", body).fails("invalid_argument", field)
	}
	root.ok("Admin/ListKeys", `{}`).has("keys", before)
}

func revocationEndsStreamsAndWaits(t *testing.T, c *localcluster.Cluster) {
	root := callerOf(t, c, 0)
	agent := root.newKey("leaked", "default", "AGENT")
	root.begin("held", "s", "a1")
	stream := agent.at(c.Nodes[1]).exchange()
	must(roundTrip(stream, batch(beginOp(1, "held", "s", "a2", 600_000), &v1.Op{Id: 2}), 1))
	waited := make(chan answer)
	go func() {
		waited <- agent.at(c.Nodes[2]).call("Ledger/Begin", `{"task":"held","step":"s","attempt_id":"a3","wait_ms":600000}`)
	}()
	agent.at(c.Nodes[2]).ok("Ledger/GetTask", `{"task":"held"}`)

	root.ok("Admin/RevokeKey", `{"name":"leaked"}`)
	agent.call("Ledger/GetTask", `{"task":"held"}`).fails("unauthenticated", "revoked")
	(<-waited).fails("unauthenticated", "revoked")
	var err error
	for err == nil {
		err = stream.RecvMsg(new(v1.ExchangeResponse))
	}
	if status.Code(err) != codes.Unauthenticated {
		t.Errorf("the stream ended with %v", err)
	}
	root.ok("Admin/RevokeKey", `{"name":"leaked"}`)
	root.call("Admin/CreateKey", `{"name":"leaked","role":"ROLE_AGENT"}`).fails("already_exists", "leaked")
}

func secretsStayOutOfFiles(t *testing.T, c *localcluster.Cluster) {
	const payload = "card 4111 1111 1111 1111"
	encoded := base64.StdEncoding.EncodeToString([]byte(payload))
	root := callerOf(t, c, 0)
	agent, wrong := root.newKey("quiet", "quiet", "AGENT"), apikey.New()
	const decide = `{"attempt":%s,"decision":{"key":"k","value":%q}}`
	attempt := agent.begin("trip", "pay", "a1")
	agent.ok("Ledger/Decide", decide, attempt, encoded)
	agent.call("Ledger/Decide", decide, attempt, payload+"!").fails("invalid_argument", "value")
	agent.withKey(wrong).call("Ledger/Decide", decide, attempt, encoded).fails("unauthenticated", "")
	agent.trust = nil
	agent.call("Ledger/Decide", decide, attempt, encoded)

	payloadsOnDisk := 0
	search := func(path string, secrets ...string) []byte {
		data, _ := os.ReadFile(path) // A folder, or a file that has just been compacted away.
		for _, secret := range secrets {
			if bytes.Contains(data, []byte(secret)) {
				t.Errorf("%s holds %q", path, secret)
			}
		}
		return data
	}
	for _, n := range c.Nodes {
		search(n.LogFile, root.key, agent.key, wrong, payload, encoded)
		_ = filepath.WalkDir(n.Data, func(path string, _ fs.DirEntry, _ error) error {
			payloadsOnDisk += bytes.Count(search(path, root.key, agent.key), []byte(payload))
			return nil
		})
	}
	if payloadsOnDisk == 0 {
		t.Error("the search did not even find the payload in the data, so it could not have found a key")
	}
}

func firstKeyRetires(t *testing.T, c *localcluster.Cluster) {
	first := callerOf(t, c, 0)
	name := apikey.FirstName(apikey.HashOf(first.key))
	first.call("Admin/RevokeKey", `{"name":%q}`, name).fails("failed_precondition", "last key")
	heir := first.newKey("heir", "*", "OPERATOR")
	heir.ok("Admin/RevokeKey", `{"name":%q}`, name)
	heir.call("Admin/RevokeKey", `{"name":"heir"}`).fails("failed_precondition", "last key")

	// The node's folder of certificates still vouches for the first key.
	wiped := c.Nodes[2]
	for _, err := range []error{wiped.Kill(), os.RemoveAll(wiped.Data), wiped.Start()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, n := range []*localcluster.Node{wiped, c.Nodes[0]} {
		eventually(t, n.Name+" refuses the first key", func() bool {
			a := first.at(n).call("Ledger/GetTask", `{"task":"t"}`)
			if a.status == http.StatusOK {
				t.Fatalf("%s served the revoked key", n.Name)
			}
			return strings.Contains(a.text, "revoked")
		})
	}
	eventually(t, "the new key works there", func() bool { return heir.at(wiped).call("Admin/ListKeys", `{}`).status == http.StatusOK })
}
