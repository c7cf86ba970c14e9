package api

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

const card = "card 4242"

var cardInJSON = base64.StdEncoding.EncodeToString([]byte(card))

// An agency has a key for each kind of agent, made with the command.
type agency struct {
	*shell
	c                  *localcluster.Cluster
	root, hotel, payer caller
}

func newAgency(t *testing.T) *agency {
	s := newShell(t)
	c := clustertest.StartWith(t, localcluster.Options{Secure: true})
	s.env = []string{"INTENTLEDGER_ADDR=" + c.Nodes[0].Addr, "INTENTLEDGER_CA=" + c.Credentials.CAFile, "INTENTLEDGER_KEY=" + c.Credentials.Key}
	a := &agency{shell: s, c: c, root: callerOf(t, c, 0)}
	a.root = a.key("on-call --role operator --namespace *")
	a.root.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	a.root.ok("Ledger/SetProvider", `{"name":"bank","late_call_bound_ms":60000}`)
	a.hotel = a.key("hotel-agent --role agent --allow claim,amend,cancel,chores,report:hotels")
	a.payer = a.key("payer --role agent --allow claim:bank")
	return a
}

func (a *agency) key(args string) caller {
	return a.root.withKey(strings.TrimSpace(a.want(0, "shown only now", "key create %s", args)))
}

// charge returns the attempt and the token of a call that is under way.
func (a *agency) charge(task string) (attempt, token string) {
	attempt = a.payer.begin(task, "pay", "a1")
	return attempt, a.payer.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":"bank","intent":{"kind":"payment"},"amount":500,`+
		`"terms":{"purpose":"PURPOSE_CHARGE","currency":"usd"},"request":%q,"decisions":[{"key":"card","value":%[2]q}]}`, attempt, cardInJSON).get("claim.token")
}

func (a *agency) pay(task string) string {
	attempt, token := a.charge(task)
	a.payer.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"receipt":%q,"finish":true,"result":%[3]q}`, attempt, token, cardInJSON).has("finished", "true")
	return token
}

// showsCard also looks into a refusal's details.
func showsCard(a answer) bool {
	detail, _ := base64.RawStdEncoding.DecodeString(a.get("details.0.value"))
	return strings.Contains(a.text, cardInJSON) || strings.Contains(a.text+string(detail), card)
}

// everyWay sends a request to each node, of which one leads: as JSON, and on a stream if it is an operation.
func (a *agency) everyWay(k caller, method, body string) (answers []answer) {
	for _, n := range a.c.Nodes {
		answers = append(answers, k.at(n).call(method, "%s", body))
		if name, isOp := strings.CutPrefix(method, "Ledger/"); isOp {
			op := &v1.Op{}
			if err := protojson.Unmarshal(fmt.Appendf(nil, `{"id":1,"%s%s":%s}`, strings.ToLower(name[:1]), name[1:], body), op); err != nil {
				a.t.Fatal(err)
			}
			result := must(roundTrip(k.at(n).exchange(), batch(op), 1))[1]
			streamed := answer{t: a.t, text: protojson.Format(result)}
			if result.GetError().GetCode() == uint32(codes.PermissionDenied) {
				streamed.status = http.StatusForbidden
			}
			answers = append(answers, streamed)
		}
	}
	return answers
}

func TestAHotelAgentCannotTouchAPayment(t *testing.T) {
	a := newAgency(t)
	a.root.ok("Ledger/SetTask", `{"task":"paid","budgets":{"trip":100}}`)
	payment := a.pay("paid")
	paying, open := a.charge("paying")
	failed, doubtful := a.charge("doubt")
	a.payer.ok("Ledger/Fail", `{"attempt":%s,"token":%q}`, failed, doubtful)
	fill := strings.NewReplacer("OWN", a.hotel.begin("paid", "hotel", "a1"), "GATED", a.hotel.begin("doubt", "hotel", "a1"), "THEIRS", paying,
		"PAYMENT", payment, "OPEN", open, "DOUBTFUL", doubtful, "SLOT", `"claim_id":"x","intent":{"kind":"payment"}`).Replace
	histories := func() (all string) {
		for _, task := range []string{"paid", "paying", "doubt"} {
			all += a.root.ok("Review/GetHistory", `{"task":%q}`, task).get("events")
		}
		return all
	}
	before := histories()

	for line := range strings.Lines(`Ledger/Resolve {"attempt":OWN,"token":"PAYMENT","resolution":"RESOLUTION_CANCEL"}
		Ledger/Resolve {"attempt":OWN,"token":"PAYMENT","resolution":"RESOLUTION_ADOPT","provisional":true,"rebase":{}}
		Ledger/Claim {"attempt":OWN,SLOT,"provider":"bank","amount":500,"terms":{"purpose":"PURPOSE_REFUND","key":"r"}}
		Ledger/Claim {"attempt":OWN,SLOT,"provider":"hotels"}
		Ledger/Claim {"attempt":OWN,SLOT,"provider":"hotels","if_differs":"IF_DIFFERS_REPLACE"}
		Ledger/Claim {"attempt":OWN,SLOT,"provider":"hotels","if_differs":"IF_DIFFERS_SWAP"}
		Ledger/Claim {"attempt":OWN,SLOT,"provider":"hotels","follows":{"token":"PAYMENT","how":"SUCCESSION_REPLACE"}}
		Ledger/ClaimAll {"claims":[{"attempt":OWN,"claim_id":"y","intent":{"kind":"spa"},"provider":"hotels"},{"attempt":OWN,SLOT,"provider":"hotels"}]}
		Ledger/CheckTurn {"attempt":OWN,"calls":[{"cancel":"PAYMENT"}]}
		Ledger/OpenTurn {"attempt":OWN,"request_id":"r","calls":[{"id":"1","cancel":"PAYMENT"}]}
		Ledger/Report {"token":"PAYMENT","outcome":"REPORT_ENDED"}
		Ledger/Report {"task":"paid","token":"PAYMENT","outcome":"REPORT_CONFIRMED","amount":500,"terms":{"purpose":"PURPOSE_REFUND","key":"r"}}
		Ledger/PollChores {"provider":"bank","heeds_search_only":true}
		Ledger/Settle {"findings":[{"task":"doubt","token":"DOUBTFUL","chore_id":"1","outcome":"OUTCOME_BARRED"}]}
		Ledger/Settle {"findings":[{"task":"doubt","token":"DOUBTFUL","chore_id":"1","outcome":"OUTCOME_THROTTLED"}]}
		Ledger/Begin {"task":"paid","step":"pay","attempt_id":"b"}
		Ledger/Begin {"task":"paying","step":"pay","attempt_id":"b","takeover":true}
		Ledger/Decide {"attempt":THEIRS,"decision":{"key":"card"}}
		Ledger/Commit {"attempt":THEIRS,"token":"OPEN"}
		Ledger/Commit {"attempt":GATED,"token":"DOUBTFUL"}
		Ledger/Fail {"attempt":THEIRS,"token":"OPEN","declined":true}
		Ledger/Mark {"attempt":THEIRS,"token":"OPEN","amount":1,"seq":1}
		Ledger/Finish {"attempt":THEIRS}
		Ledger/Release {"attempt":THEIRS}
		Ledger/SetTask {"task":"paid","budgets":{"trip":1000000},"settings_version":1}
		Review/CloseTask {"task":"paid"}
		Review/Import {"task":"paid","observed":true,"provider":"bank","intent":{"kind":"tip"}}
		Review/Import {"task":"paid","observed":true,"provider":"hotels","intent":{"kind":"tip"},"token":"PAYMENT"}
		Backup/ReadTasks {"partition":1}`) {
		method, body, _ := strings.Cut(strings.TrimSpace(line), " ")
		for _, got := range a.everyWay(a.hotel, method, fill(body)) {
			if got.status != http.StatusForbidden || showsCard(got) {
				t.Fatalf("%s is answered %d %s", line, got.status, got.text)
			}
		}
	}
	if after := histories(); after != before {
		t.Errorf("the histories were\n%s\nand are\n%s", before, after)
	}
	a.root.ok("Review/ListWaiting", `{"provider":"bank"}`).has("claims.0.claim.token", doubtful, "claims.0.lastOutcome", "")

	// Each of these shows the card to a key that may read at the bank.
	snoop := a.key("snoop --role agent --allow claim:hotels --allow read:bank")
	for line := range strings.Lines(`Ledger/GetTask {"task":"paying"}
		Ledger/ListEffects {"task":"paid"}
		Ledger/GetStanding {"task":"paid"}
		Review/GetHistory {"task":"paid"}
		Review/FindClaim {"token":"PAYMENT"}
		Review/Import {"task":"paid","observed":true,"provider":"hotels","intent":{"kind":"payment"}}
		Ledger/Claim {"attempt":GATED,"claim_id":"x","intent":{"kind":"lodging"},"provider":"hotels"}
		Ledger/Claim {"attempt":OWN,"claim_id":"x","intent":{"kind":"payment","subject":"overlaps"},"provider":"hotels"}
		Ledger/Claim {"attempt":OWN,"claim_id":"n","intent":{"kind":"lodging"},"provider":"hotels","needs":[{"token":"PAYMENT"}]}
		Ledger/Resolve {"attempt":OWN,"token":"PAYMENT","resolution":"RESOLUTION_ADOPT","provisional":true}`) {
		method, body, _ := strings.Cut(strings.TrimSpace(line), " ")
		for _, k := range []caller{a.hotel, snoop} {
			for _, got := range a.everyWay(k, method, fill(body)) {
				if showsCard(got) != (k == snoop) || got.status == http.StatusForbidden {
					t.Fatalf("%s is answered %d %s", line, got.status, got.text)
				}
			}
		}
	}
	// A grant is encoded by its leader, unless it was forwarded or is a repeat.
	for i, n := range a.c.Nodes {
		claim := &v1.ClaimRequest{
			Attempt: &v1.Attempt{Task: "paid", Step: "hotel", Epoch: 1}, ClaimId: n.Name, Provider: "hotels", Request: []byte("a room"),
			Intent: &v1.Intent{Kind: fmt.Sprint("extra", i)}, Needs: []*v1.Need{{Token: payment}},
		}
		got := must(roundTrip(a.hotel.at(n).exchange(), batch(&v1.Op{Request: &v1.Op_Claim{Claim: claim}}), 1))[0].GetClaim()
		if string(got.GetClaim().GetRequest()) != "a room" || !got.Needs[0].PayloadsLeftOut || strings.Contains(got.String(), card) {
			t.Errorf("%s grants %v", n.Name, got)
		}
	}
}

func TestEventsNameTheirKeys(t *testing.T) {
	a := newAgency(t)
	a.root.ok("Ledger/SetTask", `{"task":"trip","budgets":{"trip":100}}`)
	payment := a.pay("trip")
	a.key("webhook --role agent --allow report:bank").ok("Ledger/Report", `{"token":%q,"outcome":"REPORT_ENDED"}`, payment).has("claim.receipt", "")
	a.hotel.ok("Ledger/Begin", `{"task":"trip","step":"hotel","attempt_id":"a","lease_ms":200}`)
	eventually(t, "the lease runs out", func() bool { return a.root.ok("Review/DescribeTask", `{"task":"trip"}`).get("liveAttempts") == "" })
	history := a.payer.ok("Review/GetHistory", `{"task":"trip"}`).has("events.2.payload", cardInJSON)
	for i, actor := range []string{"on-call", "payer", "payer", "payer", "payer", "payer", "webhook", "hotel-agent", ""} {
		history.has(fmt.Sprintf("events.%d.actor", i), actor)
	}
	a.want(0, "pay/1 by payer", "task history trip")

	// A step outlives its key, and an operator's import.
	a.root.ok("Review/Import", `{"task":"trip","step":"hotel","provider":"hotels","intent":{"kind":"lodging"},"note":"n"}`)
	a.key("next-hotel-agent --role agent --allow claim:hotels,cars").begin("trip", "hotel", "b")
	a.hotel.call("Ledger/Begin", `{"task":"trip","step":"hotel","attempt_id":"c","takeover":true}`).fails("permission_denied", "sees other providers")
}

func TestKeysAreNarrowedAndExpireOnRecord(t *testing.T) {
	a := newAgency(t)
	old := a.key("old --role agent --allow all").at(a.c.Nodes[1])
	old.ok("Ledger/SetTask", `{"task":"trip","budgets":{"trip":100}}`)
	old.call("Ledger/SetTask", `{"task":"due","deadline":{"requires":[{"kind":"x"}],"within_ms":1,"otherwise":"OVERDUE_CANCEL"}}`).
		fails("permission_denied", "a deadline that cancels its task needs the operator role")
	old.begin("trip", "hotel", "a1")
	stream, poll := old.exchange(), batch(&v1.Op{Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: "bank", HeedsSearchOnly: true}}})
	must(roundTrip(stream, poll, 1))

	a.want(0, "may now claim:hotels (with a budget)", "key narrow old --allow claim:hotels --must-use-budget")
	if _, err := roundTrip(stream, poll, 1); status.Code(err) != codes.Unavailable {
		t.Errorf("its open stream gets %v", err)
	}
	old.call("Ledger/PollChores", `{"provider":"bank"}`).fails("permission_denied", `needs the right chores at "bank", and the key "old" may only claim:hotels`)
	attempt := old.begin("trip", "hotel", "a2")
	old.claim(attempt, "c", 1, 2).fails("permission_denied", "needs a budget")
	old.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":"hotels","intent":{"kind":"lodging"},"budget":"trip"}`, attempt)
	a.hotel.call("Ledger/Release", `{"attempt":%s}`, attempt).fails("permission_denied", "sees other providers") // Its first attempt saw all.
	a.want(1, "can only lose rights", "key narrow old --allow claim:hotels,bank --must-use-budget")
	a.want(2, "not one of the actions", "key narrow old --allow book:hotels")

	a.root.ok("Admin/NarrowKey", `{"name":"old","expires_at_ms":%d}`, time.Now().Add(5*time.Second).UnixMilli())
	a.want(1, "can only lose rights and time", "key narrow old --expires 90d")
	waited := old.call("Ledger/Begin", `{"task":"trip","step":"hotel","attempt_id":"a3","wait_ms":600000}`)
	waited.fails("unauthenticated", `"old" expired at`)
	a.want(0, "expired", "key list")
	temporary := a.key("contractor --role operator --expires 1h")
	temporary.call("Admin/CreateKey", `{"name":"lasting","role":"ROLE_OPERATOR"}`).fails("permission_denied", "must expire by then")

	temporary.ok("Ledger/SetProvider", `{"name":"bank","late_call_bound_ms":1000,"version":1}`)
	a.root.ok("Admin/RevokeKey", `{"name":"contractor"}`)
	log := strings.Join(strings.Fields(a.want(0, "", "audit")), " ")
	for _, record := range []string{
		"default key payer created with the agent role; it may claim:bank", "key old narrowed; it may claim:hotels (with a budget) until",
		"contractor default provider bank late_call_bound_ms from 60000 to 1000", "on-call default key contractor revoked",
	} {
		if !strings.Contains(log, record) {
			t.Errorf("the audit log lacks %q: %s", record, log)
		}
	}
	a.key("auditor --role operator --namespace other --allow audit").ok("Admin/ListAudit", `{}`).has("records.0.subject", "auditor", "records.1", "")
	a.hotel.call("Admin/ListAudit", `{}`).fails("permission_denied", "operator role")
}

func TestAKeyThatMustUseABudgetCannotAddWithoutOne(t *testing.T) {
	a := newAgency(t)
	booking := a.hotel.begin("trip", "book", "a1")
	room := a.hotel.ok("Ledger/Claim", `{"attempt":%s,"claim_id":"c","provider":"hotels","intent":{"kind":"lodging"},"amount":300}`, booking).get("claim.token")
	a.hotel.ok("Ledger/Commit", `{"attempt":%s,"token":%q,"finish":true}`, booking, room)
	thrifty := a.key("thrifty --role agent --allow claim,amend:hotels --must-use-budget")
	const add = `{"attempt":%s,"claim_id":"c","provider":"hotels","intent":{"kind":"lodging"},"amount":%d,"terms":{"purpose":"PURPOSE_ADD","key":"k"}}`
	change := thrifty.begin("trip", "change", "a1")
	thrifty.call("Ledger/Claim", add, change, 9000).fails("permission_denied", "must use a budget")
	thrifty.ok("Ledger/Claim", add, change, -50)
}
