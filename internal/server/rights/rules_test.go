package rights

import (
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	v1 "intentledger/api/intentledger/v1"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func scopeOf(words string) *v1.Scope {
	if words == "" {
		return nil
	}
	scope := &v1.Scope{}
	for part := range strings.FieldsSeq(words) {
		scope.Rights = append(scope.Rights, must(Parse(part))...)
	}
	return must(Tidy(scope, operator))
}

// unaryMethods are those of every service of the API.
func unaryMethods() (methods []protoreflect.MethodDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("intentledger.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			for m := range file.Services().Get(s).Methods().Len() {
				if method := file.Services().Get(s).Methods().Get(m); method.Name() != "Exchange" {
					methods = append(methods, method)
				}
			}
		}
		return true
	})
	return methods
}

func newMessage(d protoreflect.MessageDescriptor) proto.Message {
	return must(protoregistry.GlobalTypes.FindMessageByName(d.FullName())).New().Interface()
}

// A path leads from a message to one of its fields, however deep.
type path []protoreflect.FieldDescriptor

func (p path) leaf() string {
	return strings.TrimPrefix(string(p[len(p)-1].FullName()), "intentledger.v1.")
}

func pathsIn(d protoreflect.MessageDescriptor, above path) (paths []path) {
	for i := range d.Fields().Len() {
		switch field := d.Fields().Get(i); {
		case field.Message() == nil || field.IsMap():
			paths = append(paths, append(slices.Clone(above), field))
		case !slices.Contains(above, field):
			paths = append(paths, pathsIn(field.Message(), append(slices.Clone(above), field))...)
		}
	}
	return paths
}

// with returns a message that has a value at the path, and nothing else.
func (p path) with(value protoreflect.Value) proto.Message {
	whole := newMessage(p[0].ContainingMessage())
	m := whole.ProtoReflect()
	for _, field := range p[:len(p)-1] {
		if field.IsList() {
			m = m.Mutable(field).List().AppendMutable().Message()
		} else {
			m = m.Mutable(field).Message()
		}
	}
	if last := p[len(p)-1]; last.IsList() {
		m.Mutable(last).List().Append(value)
	} else {
		m.Set(last, value)
	}
	return whole
}

func TestEveryMethodHasARule(t *testing.T) {
	for _, method := range unaryMethods() {
		request := newMessage(method.Input())
		if denied := Check(&v1.Key{Role: operator}, request); denied != nil {
			t.Errorf("%s: %s; add a case to rules.go", method.FullName(), denied.Message)
		}
		reads := slices.ContainsFunc([]string{"Get", "List", "Describe", "Find", "Count", "Status", "ReadFeed", "Search"}, func(verb string) bool {
			return strings.HasPrefix(string(method.Name()), verb)
		})
		if !reads && Check(&v1.Key{Role: reader}, request) == nil {
			t.Errorf("a reader may call %s", method.FullName())
		}
	}
}

func TestEveryFieldThatNamesAProviderOrAClaimIsJudged(t *testing.T) {
	// What these name is only looked at, or counted on.
	harmless := strings.Fields(`Need.token Priced.token CallOutcome.token FindClaimRequest.token ListWaitingRequest.provider ListSpendingRequest.provider`)
	// The ledger judges the base that it finds, with CheckBase. An amendment must have its base's provider.
	harmless = append(harmless, "Follows.token")
	harmless = append(harmless, "AccountRule.provider") // It needs set-limit, which is at every provider.
	scope := scopeOf("read,claim,amend,cancel,chores,settle,report,set-provider:hotels set-task close fence set-limit")
	judged := 0
	for _, method := range unaryMethods() {
		for _, p := range pathsIn(method.Input(), nil) {
			last := p[len(p)-1]
			names := slices.Contains([]protoreflect.Name{"provider", "token", "tokens", "cancel", "keep"}, last.Name())
			if !names || last.Kind() != protoreflect.StringKind || slices.Contains(harmless, p.leaf()) {
				continue
			}
			judged++
			for provider, allowed := range map[string]bool{"hotels": true, "bank": false} {
				denied := CheckInTask(scope, p.with(protoreflect.ValueOfString(provider)), func(token string) string { return token })
				if strings.Contains(denied.GetMessage(), `at "`+provider) == allowed && p.leaf() != "ImportRequest.token" {
					t.Errorf("%s with the %s of %s is answered %v; see to it in rules.go", method.Name(), p.leaf(), provider, denied)
				}
			}
		}
	}
	if judged < 20 {
		t.Errorf("only %d fields were found", judged)
	}
}

func TestEveryPayloadOfEveryAnswerIsWithheld(t *testing.T) {
	// Only a step's own attempts are sent these, and the ledger says who may begin one.
	ofOwnStep := strings.Fields(`BeginResponse.result Decision.value PausedTurn.memo Refusal.result`)
	key := &v1.Key{Name: "hotel-agent", Role: agent, Scope: scopeOf("read,claim,amend,cancel,chores,report:hotels set-task close")}
	withheld := 0
	for _, method := range unaryMethods() {
		if method.Parent().Name() == "Backup" || method.Parent().Name() == "Standby" {
			continue
		}
		for _, p := range append(pathsIn(method.Output(), nil), pathsIn((&v1.Result{}).ProtoReflect().Descriptor(), nil)...) {
			if p[len(p)-1].Kind() != protoreflect.BytesKind || slices.Contains(ofOwnStep, p.leaf()) {
				continue
			}
			answer := p.with(protoreflect.ValueOfBytes([]byte("card 4242")))
			if strings.Contains(string(must(proto.Marshal(Withheld(key, answer)))), "4242") {
				t.Fatalf("%s can show any provider's %s; see to it in withhold.go", method.Name(), p.leaf())
			}
			withheld++
		}
	}
	if withheld < 100 {
		t.Errorf("only %d payloads were found", withheld)
	}
}

func TestWhatRequestsNeed(t *testing.T) {
	const hotelAgent = "claim,cancel,chores:hotels"
	for _, c := range []struct {
		role                       v1.Role
		scope, method, body, needs string
	}{
		{agent, "", "Settle", `{"findings":[{}]}`, ""},
		{agent, "", "Settle", `{"findings":[{},{"manual":true}]}`, "the operator role"},
		{agent, "", "CloseTask", `{}`, ""},
		{agent, "", "CloseTask", `{"retention_ms":604800000}`, ""},
		{agent, "", "CloseTask", `{"retention_ms":604799999}`, "the operator role"},
		{agent, "", "CloseTask", `{"cancel":true}`, "the operator role"},
		{agent, "", "SetTask", `{"deadline":{"otherwise":"OVERDUE_LIST"}}`, ""},
		{agent, "", "SetTask", `{"deadline":{"otherwise":"OVERDUE_CANCEL"}}`, "the operator role"},
		{operator, "set-task close cancel:hotels", "SetTask", `{"deadline":{"otherwise":"OVERDUE_CANCEL"}}`, "cancel at every provider"},
		{operator, "set-task close cancel", "SetTask", `{"deadline":{"otherwise":"OVERDUE_CANCEL"}}`, ""},
		{operator, "close cancel:hotels", "CloseTask", `{"cancel":true}`, "cancel at every provider"},
		{agent, hotelAgent, "SetTask", `{}`, "the right set-task"},
		{agent, hotelAgent, "CloseTask", `{}`, "the right close"},
		{agent, hotelAgent, "Report", `{"token":"T"}`, "the right report"},
		{agent, "claim:bank", "Claim", `{"provider":"bank","terms":{"purpose":"PURPOSE_CAPTURE"}}`, ""},
		{agent, "claim:bank", "Claim", `{"provider":"bank","terms":{"purpose":"PURPOSE_REFUND"}}`, "the right amend"},
		{agent, "claim:bank", "Claim", `{"provider":"bank","follows":{"how":"SUCCESSION_AMEND"}}`, "the right amend"},
		{agent, "claim:bank", "Claim", `{"provider":"bank","cancel_on_loss":true}`, "the right cancel"},
		{agent, "amend:bank", "Claim", `{"provider":"bank"}`, "the right claim"},
		{agent, "report,chores", "Begin", `{}`, "claim, amend or cancel"},
		{operator, "set-provider:hotels", "SetProvider", `{"name":"bank"}`, `set-provider at "bank"`},
		{operator, "audit backup", "CreateKey", `{}`, "an operator with no scope"},
		{operator, "audit", "ReadTasks", `{}`, "the right backup"},
	} {
		request := must(protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("intentledger.v1." + c.method + "Request"))).New().Interface()
		if err := protojson.Unmarshal([]byte(c.body), request); err != nil {
			t.Fatal(err)
		}
		denied := Check(&v1.Key{Name: "k", Role: c.role, Scope: scopeOf(c.scope)}, request)
		if (denied.GetCode() == uint32(connect.CodePermissionDenied)) != (c.needs != "") || !strings.Contains(denied.GetMessage(), c.needs) {
			t.Errorf("%v is answered %v", c, denied)
		}
	}
}

func TestScopesAreTidiedAndIntersected(t *testing.T) {
	for _, c := range [][3]string{
		{"cancel:b,a claim:a Claim:b,a", "", "claim,cancel:a,b"},
		{"", "read:a read", "read"},
		{"claim:a,b read close", "claim:b,c read:c cancel", "read:c claim:b"},
		{"claim:a", "claim:b", "see tasks without their payloads"},
	} {
		if got := Words(Intersect(scopeOf(c[0]), scopeOf(c[1]))); got != c[2] || got != Words(Intersect(scopeOf(c[1]), scopeOf(c[0]))) {
			t.Errorf("%q gives %q", c, got)
		}
	}
	for text, fault := range map[string]string{
		"close:hotels": "takes no provider", "claim:": "no name", "settle": "operator role", "claim:" + strings.Repeat("a", MaxScopeBytes+1): "the limit is",
	} {
		if _, err := Tidy(&v1.Scope{Rights: must(Parse(text))}, agent); err == nil || !strings.Contains(err.Error(), fault) {
			t.Errorf("%.20q gives %v", text, err)
		}
	}
}

func BenchmarkClaim(b *testing.B) {
	request := &v1.ClaimRequest{Provider: "hotels"}
	result := &v1.Result{Response: &v1.Result_Claim{Claim: &v1.ClaimResponse{Claim: &v1.Claim{Provider: "hotels", Request: []byte("r")}}}}
	for name, scope := range map[string]*v1.Scope{"unscoped": nil, "scoped": scopeOf("claim,amend,cancel,chores:hotels,cars")} {
		b.Run(name, func(b *testing.B) {
			for key := (&v1.Key{Role: agent, Scope: scope}); b.Loop(); {
				_ = Check(key, request)
				Withheld(key, result)
			}
		})
	}
}

func TestWithholdingLeavesTheAnswerAsItWas(t *testing.T) {
	page := &v1.ListEffectsResponse{Effects: []*v1.Effect{
		{Seq: 1, Claim: &v1.Claim{Provider: "hotels", Receipt: []byte("room")}},
		{Seq: 2, Claim: &v1.Claim{Provider: "bank", Receipt: []byte("card")}},
	}}
	before, want := page.CloneVT(), page.CloneVT()
	want.Effects[1].Claim = &v1.Claim{Provider: "bank", PayloadsLeftOut: true}
	if shown := Withheld(&v1.Key{Scope: scopeOf("claim:hotels")}, page); !shown.EqualVT(want) || !page.EqualVT(before) {
		t.Errorf("the key is shown %v, and others %v", shown, page)
	}
}

func TestAKeyThatMustUseABudgetBringsNoOutsideSale(t *testing.T) {
	key := &v1.Key{Name: "k", Role: agent, Scope: scopeOf("claim,amend:bank")}
	key.Scope.MustUseBudget = true
	refund := &v1.ClaimRequest{Provider: "bank", Amount: 80, Terms: &v1.Terms{Purpose: v1.Purpose_PURPOSE_REFUND}}
	if denied := Check(key, refund); denied != nil {
		t.Errorf("a refund of a sale on record is answered %v", denied)
	}
	for _, budget := range []string{"", "card"} {
		refund.OutsideSale, refund.Budget = &v1.OutsideSale{Amount: 1_000_000}, budget
		if denied := Check(key, refund); !strings.Contains(denied.GetMessage(), "outside_sale") {
			t.Errorf("with the budget %q it is answered %v", budget, denied)
		}
	}
}
