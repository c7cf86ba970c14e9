package requests_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

var largest = make([]byte, limits.MaxPayloadBytes)

// validOps has every operation, with every string and payload set.
var validOps = []string{
	`{"begin": {"task": "t", "step": "s", "attemptId": "a"}}`,
	`{"renew": {"attempts": [ATTEMPT]}}`,
	`{"decide": {"attempt": ATTEMPT, "decision": {"key": "k", "value": "eA=="}}}`,
	`{"finish": {"attempt": ATTEMPT, "result": "eA=="}}`,
	`{"release": {"attempt": ATTEMPT}}`,
	`{"claim": {"attempt": ATTEMPT, "claimId": "c", "intent": {"kind": "k", "subject": "s"}, "provider": "p",
		"request": "eA==", "budget": "b", "amount": 1, "decisions": [{"key": "k", "value": "eA=="}]}}`,
	`{"commit": {"attempt": ATTEMPT, "token": "T", "receipt": "eA==", "amount": 1, "result": "eA=="}}`,
	`{"mark": {"attempt": ATTEMPT, "token": "T"}}`,
	`{"claimAll": {"claims": [{"attempt": ATTEMPT, "claimId": "c", "intent": {"kind": "k"}, "provider": "p"}]}}`,
	`{"report": {"token": "T", "outcome": 1, "receipt": "eA==", "amount": 1}}`,
	`{"getStanding": {"task": "t"}}`,
	`{"checkTurn": {"attempt": ATTEMPT, "calls": [{"claim": {"intent": {"kind": "k"}, "provider": "p"}}]}}`,
	`{"openTurn": {"attempt": ATTEMPT, "requestId": "r", "calls": [{"id": "1", "end": 2}], "within": {"turn": "t", "call": "1"}}}`,
	`{"endTurnCall": {"attempt": ATTEMPT, "call": {"turn": "t", "call": "1"}, "end": 1}}`,
	`{"pauseTurn": {"attempt": ATTEMPT, "key": "k", "memo": "eA==", "calls": [{"id": "1"}]}}`,
	`{"fail": {"attempt": ATTEMPT, "token": "T"}}`,
	`{"resolve": {"attempt": ATTEMPT, "token": "T", "resolution": 1}}`,
	`{"setTask": {"task": "t", "gate": 2}}`,
	`{"getTask": {"task": "t"}}`,
	`{"listEffects": {"task": "t"}}`,
	`{"listEntries": {"task": "t"}}`,
	`{"setProvider": {"name": "p"}}`,
	`{"pollChores": {"provider": "p"}}`,
	`{"settle": {"findings": [{"task": "t", "token": "T", "choreId": "c", "outcome": 1, "receipt": "eA==", "amount": 1}]}}`,
}

func parseOp(t *testing.T, text string) *v1.Op {
	op := &v1.Op{}
	text = strings.ReplaceAll(text, "ATTEMPT", `{"task": "t", "step": "s", "epoch": 1}`)
	if err := protojson.Unmarshal([]byte(text), op); err != nil {
		t.Fatal(err)
	}
	return op
}

func requireInvalid(t *testing.T, op *v1.Op, field string) {
	t.Helper()
	err := ledger.Prepare(op)
	if connect.Code(err.GetCode()) != connect.CodeInvalidArgument || !strings.HasPrefix(err.Message, field) || len(err.Message) > 200 {
		t.Errorf("%T with a bad %s: %v", op.Request, field, err)
	}
}

// eachField visits the fields that are set, by the names that errors use.
func eachField(m protoreflect.Message, path string, visit func(protoreflect.Message, protoreflect.FieldDescriptor, string)) {
	m.Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch name := path + f.TextName(); {
		case f.IsList():
			eachField(v.List().Get(0).Message(), name+"[0].", visit)
		case f.Message() != nil:
			eachField(v.Message(), name+".", visit)
		default:
			visit(m, f, name)
		}
		return true
	})
}

func TestPrepareChecksEveryField(t *testing.T) {
	oneof := (&v1.Op{}).ProtoReflect().Descriptor().Oneofs().Get(0)
	if len(validOps) != oneof.Fields().Len() {
		t.Fatal("an operation is not covered")
	}
	longest := strings.Repeat("é", limits.MaxNameBytes/2)
	for _, text := range validOps {
		op := parseOp(t, text)
		request := op.ProtoReflect().Get(op.ProtoReflect().WhichOneof(oneof)).Message()
		eachField(request, "", func(m protoreflect.Message, f protoreflect.FieldDescriptor, name string) {
			good, bad := m.Get(f).Interface(), []any{}
			switch f.Kind() {
			case protoreflect.StringKind:
				good, bad = longest, []any{longest + "x", "\xff"}
				if name != "budget" && name != "intent.subject" {
					bad = append(bad, "")
				}
			case protoreflect.BytesKind:
				good, bad = largest, []any{make([]byte, len(largest)+1)}
			case protoreflect.Int64Kind:
				bad = []any{int64(-1)}
			case protoreflect.EnumKind:
				bad = []any{protoreflect.EnumNumber(99), protoreflect.EnumNumber(-1)}
			}
			for _, value := range bad {
				m.Set(f, protoreflect.ValueOf(value))
				requireInvalid(t, op, name+" ")
			}
			m.Set(f, protoreflect.ValueOf(good))
			if err := ledger.Prepare(op); err != nil {
				t.Errorf("%T with %s at its limit: %v", op.Request, name, err)
			}
		})
	}
}

func TestPrepareRefuses(t *testing.T) {
	claim := func(fields string) string {
		return `{"claim": {"attempt": ATTEMPT, "claimId": "c", "provider": "p", ` + fields + `}}`
	}
	finding := func(fields string) string {
		return `{"settle": {"findings": [{"task": "t", "token": "T", ` + fields + `}]}}`
	}
	many := func(item string, n int) string { return strings.Repeat(item+",", n) + item }
	for _, c := range [][2]string{
		{"request", `{}`},
		{"attempt is missing", `{"release": {}}`},
		{"decision.key", `{"decide": {"attempt": ATTEMPT}}`},
		{"lease_ms", `{"begin": {"task": "t", "step": "s", "attemptId": "a", "leaseMs": 86400001}}`},
		{"wait_ms", `{"pollChores": {"provider": "p", "waitMs": 3600001}}`},
		{"working[1]", `{"pollChores": {"provider": "p", "working": ["a", ""]}}`},
		{"working has", `{"pollChores": {"provider": "p", "working": [` + many(`"a"`, limits.MaxWorkingChores) + `]}}`},
		{"attempts has", `{"renew": {"attempts": [` + many("ATTEMPT", limits.MaxRenewAttempts) + `]}}`},
		{"findings has", `{"settle": {"findings": [` + many("{}", limits.MaxFindings) + `]}}`},
		{"decisions has", claim(`"intent": {"kind": "k"}, "decisions": [` + many("{}", limits.MaxClaimDecisions) + `]`)},
		{"intent.kind", claim(`"amount": 1`)},
		{"intent.kind", claim(`"intent": {"kind": " \u3000"}`)},
		{"intent.subject", claim(`"intent": {"kind": "k", "subject": "` + strings.Repeat("\ufdfa", 10) + `"}`)},
		{"intent.span", claim(`"intent": {"kind": "k", "span": {}}`)},
		{"intent.span", claim(`"intent": {"kind": "k", "span": {"from": 3, "to": 2}}`)},
		{"resolution", `{"resolve": {"attempt": ATTEMPT, "token": "T"}}`},
		{`budgets["b"]`, `{"setTask": {"task": "t", "budgets": {"a": 1, "b": -1, "c": -1}}}`},
		{"a name in budgets", `{"setTask": {"task": "t", "budgets": {"": 1}}}`},
		{"batch_size", `{"setProvider": {"name": "p", "batchSize": 1001}}`},
		{"chore_timeout_ms", `{"setProvider": {"name": "p", "choreTimeoutMs": 86400001}}`},
		{"findings[0].outcome", finding(`"choreId": "c"`)},
		{"findings[0].note", finding(`"outcome": 1, "manual": true, "note": " "`)},
		{"findings[0].note", finding(`"outcome": 1, "manual": true, "note": "` + strings.Repeat("x", limits.MaxNoteBytes+1) + `"`)},
	} {
		requireInvalid(t, parseOp(t, c[1]), c[0])
	}

	huge := parseOp(t, claim(`"intent": {"kind": "k"}`))
	huge.GetClaim().Decisions = slices.Repeat([]*v1.Decision{{Key: "k", Value: largest}}, 8)
	requireInvalid(t, huge, "the request")
	budgets := map[string]int64{}
	for i := range limits.MaxBudgets + 1 {
		budgets[fmt.Sprint(i)] = 0
	}
	requireInvalid(t, wire.OpOf(&v1.SetTaskRequest{Task: "t", Budgets: budgets}), "budgets has")
	for _, absent := range []any{
		(*v1.BeginRequest)(nil), (*v1.ClaimRequest)(nil), (*v1.SetTaskRequest)(nil), (*v1.ListEffectsRequest)(nil),
		(*v1.SetProviderRequest)(nil), &v1.SettleRequest{Findings: []*v1.Finding{nil}}, &v1.RenewRequest{Attempts: []*v1.Attempt{nil}},
	} {
		requireInvalid(t, wire.OpOf(absent), "")
	}
}

func TestPrepareFillsInDefaults(t *testing.T) {
	for _, c := range [][2]string{
		{validOps[0], `{"begin": {"task": "t", "step": "s", "attemptId": "a", "leaseMs": 5000}}`},
		{`{"setTask": {"task": "t"}}`, `{"setTask": {"task": "t", "gate": "GATE_TASK"}}`},
		{`{"listEffects": {"task": "t"}}`, `{"listEffects": {"task": "t", "limit": 1000}}`},
		{`{"listEffects": {"task": "t", "limit": 4000000}}`, `{"listEffects": {"task": "t", "limit": 10000}}`},
		{`{"setProvider": {"name": "p"}}`, `{"setProvider": {"name": "p", "batchSize": 1, "choreTimeoutMs": 5000}}`},
		{
			`{"claim": {"attempt": ATTEMPT, "claimId": " C", "provider": "P", "intent": {"kind": " Ｒoom ", "subject": " "}}}`,
			`{"claim": {"attempt": ATTEMPT, "claimId": " C", "provider": "P", "intent": {"kind": "room"}, "spelling": 2794072417}}`,
		},
	} {
		op, want := parseOp(t, c[0]), parseOp(t, c[1])
		for range 2 {
			if err := ledger.Prepare(op); err != nil || !op.EqualVT(want) {
				t.Errorf("got %v (%v), want %v", op, err, want)
			}
		}
	}
}
