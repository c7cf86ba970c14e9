package mcpproxy

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"strings"
	"testing"

	"intentledger/internal/tools/jsondoc"
	"intentledger/internal/tools/rules"

	"github.com/modelcontextprotocol/go-sdk/jsonrpc"
	"github.com/modelcontextprotocol/go-sdk/mcp"
	"golang.org/x/text/encoding/unicode"
)

func sample(t *testing.T) string {
	t.Setenv("HOTELS_URL", "http://127.0.0.1:1")
	t.Setenv("TRIP_ID", "9")
	data, err := os.ReadFile("../../../examples/mcp/hotels.json")
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func TestAFileSavedOnWindowsReadsTheSame(t *testing.T) {
	clean := sample(t)
	want, err := parse([]byte(clean))
	if err != nil {
		t.Fatal(err)
	}
	crlf := strings.ReplaceAll(clean, "\n", "\r\n")
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(crlf)
	for _, saved := range []string{"\ufeff" + crlf, wide} {
		if got, err := parse([]byte(saved)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%.12q: %v", saved, err)
		}
	}
}

func TestMistakesNameTheirKey(t *testing.T) {
	clean := sample(t)
	for _, c := range [][3]string{
		{`"subject"`, `"subjet"`, "tools.harbour_book.subjet: unknown key"},
		{`"summit_reserve"`, `"harbour_book"`, "tools.harbour_book: is given twice"},
		{`"{args.guest}"`, `"{guest}"`, "tools.harbour_book.subject: {guest} is none of"},
		{`"{args.guest}"`, `"{args.guest"`, "tools.harbour_book.subject: {args.guest is none of"},
		{`"{args.guest}"`, `"{token}"`, "tools.harbour_book.subject: {token} is not available"},
		{`"{args.guest}"`, `"{args.reference}"`, "tools.harbour_book.subject: reads the token's argument"},
		{`"{args.guest}"`, `null`, "tools.harbour_book.subject: is null"},
		{`"{args.guest}"`, "\"caf\xe9\"", "line 11 is not UTF-8"},
		{`env.TRIP_ID`, `env.NO_SUCH_VARIABLE`, "task: the environment variable NO_SUCH_VARIABLE is not set"},
		{`"provider": "summit"`, `"provider": "sumit"`, `tools.summit_reserve.provider: "sumit" is not under providers`},
		{`"provider": "summit"`, `"provider": "summit", "task": "9"`, "tools.summit_reserve.task: may differ"},
		{`"decimals": 2,`, ``, "tools.harbour_book.decimals: is needed"},
		{`"token": "reference",`, `"token": "items.0.ref",`, "tools.harbour_book.token: cannot be inside a list"},
		{`"token": "reference",`, ``, "tools.harbour_book.token: is needed"},
		{`200000`, `"200000"`, "budgets.travel: must be a whole number"},
		{`"30m"`, `30`, "providers.harbour.late_call_bound: 30 is not a time"},
		{`, "text": "^sold out"`, ``, "tools.harbour_book.declined[0]: needs text"},
		{`"error": true, "text": "^sold out"`, `"code": -32603`, "tools.harbour_book.declined[0].code: -32603 is any failure"},
		{`"provider": "summit"`, `"provider": "summit", "step": "other"`, "tools.summit_reserve.step: must be that of tools.harbour_book"},
		{`"decimals": 2,`, `"decimals": 2, "charged": "{args.price}",`, "tools.harbour_book.charged: {args.price} is not available"},
		{`"decimals": 2,`, `"decimals": 2, "needs": [{"subject": "x"}],`, "tools.harbour_book.needs[0].kind: is needed"},
		{`"decimals": 2,`, `"decimals": 2, "needs": [{"kind": "flight", "from": "{token}"}],`, "tools.harbour_book.needs[0].from: {token} is not available"},
		{`"decimals": 2,`, `"decimals": 2, "on_loss": "refund",`, `tools.harbour_book.on_loss: must be "cancel"`},
		{`"decimals": 2,`, `"decimals": 2, "adds": "{args.price}",`, "tools.harbour_book.amends: is needed"},
		{`"decimals": 2,`, `"decimals": 2, "amends": {"id": "B1"},`, "tools.harbour_book.amends: must name the effect"},
		{`"decimals": 2,`, `"decimals": 2, "amends": {"id": "{token}"}, "adds": "1",`, "tools.harbour_book.amount: give only one"},
		{`"decimals": 2,`, `"decimals": 2, "pending": [{"path": "wait"}],`, "tools.harbour_book.pending: needs providers.harbour.check.pending"},
		{`"{token}"`, `"{token}", "key": "{env.HOTELS_URL}"`, "providers.harbour.check.arguments: say what {env.HOTELS_URL} is"},
		{`"budgets"`, `"variables": {"TRIP_ID": "secret"}, "budgets"`, "variables.TRIP_ID: is part of a task"},
		{`"budgets"`, `"variables": {"TRIP_ID": "private"}, "budgets"`, `variables.TRIP_ID: must be "stored" or "secret"`},
		{`"purpose": "book",`, `"purpose": "pay",`, "tools.harbour_book.purpose: must be one of"},
		{`"purpose": "book",`, `"purpose": "capture",`, "tools.harbour_book.of: is needed"},
		{`"purpose": "book",`, `"purpose": "refund", "of": {"id": "{result.id}"},`, "tools.harbour_book.key: is needed"},
		{`"purpose": "book",`, `"purpose": "capture", "of": {"id": "B1"},`, "tools.harbour_book.of: must name the effect"},
		{`{"travel": "eur"}`, `{"trvel": "eur"}`, "currencies.trvel: is not under budgets"},
		{`"budgets"`, `"deadline": {"requires": ["payment"]}, "budgets"`, "deadline.within: is needed"},
		{`"late_call_bound"`, `"nothing_to_undo": true, "late_call_bound"`, "providers.harbour.nothing_to_undo: does not go"},
		{`"done": [{"path": "status", "equals": "confirmed"}],`, ``, "tools.harbour_book.done: is needed"},
		{`"purpose": "charge",`, ``, "tools.pay.purpose: is needed for a payment"},
		{`"purpose": "book",`, `"needs": [{"kind": "flight"}],`, "tools.harbour_book.purpose: is needed for a payment, or an amount with needs"},
		{`"currency": "eur",`, ``, "tools.pay.currency: is needed"},
		{`"currencies": {"travel": "eur"},`, ``, "tools.harbour_book.currency: is needed"},
		{`"purpose": "book",` + "\n      " + `"budget": "travel",`, ``, "tools.harbour_book.currency: is needed, since tools.pay pays for it"},
		{`"purpose": "charge",`, `"amends": {"id": "{result.id}"},`, "tools.pay.amends: cannot change a payment"},
		{`"tools": {`, `"tools": {"car": {"provider": "summit", "kind": "car", "amount": "1"}, "swap": {"provider": "summit", "kind": "car", "amends": {"id": "{token}"}},`,
			`tools.car.purpose: must be "book", since tools.swap amends it`},
		{`"result": "bookings.0"`, `"pending": [{"path": "wait"}]`, "providers.harbour.check.confirmed: is needed with pending"},
		{`"subject": "{args.guest}",`, `"in_loop": true,`, "tools.harbour_book.subject: is needed with in_loop"},
		{`"{token}"`, `"{token}{cancel_key}"`, "providers.harbour.check.arguments: {cancel_key} is only for a cancel"},
		{`^sold out`, `(`, "tools.harbour_book.declined[0].text: error parsing regexp"},
		{`["search_hotels"]`, `["harbour_cancel"]`, "providers.harbour.cancel.tool:"},
		{`["search_hotels"]`, `["harbour_book"]`, `read_only: "harbour_book" is also under tools`},
		{`["search_hotels"]`, `["search_hotels",]`, "line 6 is not valid JSON"},
		{`"{token}"`, `"token"`, "providers.harbour.check.arguments: must pass {token}"},
		{`"{result.id}"`, `"{args.guest}"`, "providers.harbour.cancel.arguments: must name the effect"},
		{`"absent"`, `"barred"`, "providers.harbour.late_call_bound: applies only"},
		{clean, ``, "line 1 is not valid JSON"},
		{clean, `[]`, "must be an object"},
	} {
		if _, err := parse([]byte(strings.Replace(clean, c[0], c[1], 1))); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v, want %s", c[1], err, c[2])
		}
	}
}

func TestAnEmptyPassListPassesNothing(t *testing.T) {
	c, err := parse([]byte(strings.Replace(sample(t), "{", `{"pass": [],`, 1)))
	if err != nil || c.Pass == nil {
		t.Fatalf("it reads as the default, or fails: %v", err)
	}
	p := &Proxy{config: c, link: new(link)}
	if p.chooseFeatures(t.Context()); len(p.features) > 0 {
		t.Errorf("it passes %v", p.features)
	}
}

func TestATokenNeverTakesThePlaceOfAnArgument(t *testing.T) {
	p := &Proxy{config: &Config{}}
	c := &call{Proxy: p, tool: &tool{Token: "order.meta.ref"}, added: map[string]string{}}
	refusal, _ := errors.AsType[correction](c.prepare(t.Context(), object{"order": object{"meta": []any{"gift"}}}))
	if refusal.result == nil || !strings.Contains(string(jsondoc.Encode(refusal.result)), "order.meta") {
		t.Errorf("the call is answered with %s", jsondoc.Encode(refusal.result))
	}
}

func TestACallThatRunsOutOfTimeWarnsAgainstAnAlternative(t *testing.T) {
	c := &call{Proxy: &Proxy{link: &link{log: slog.New(slog.DiscardHandler)}}, params: &mcp.CallToolParamsRaw{}}
	if told := string(jsondoc.Encode(c.refusal(t.Context(), rules.ErrNoAnswer))); !strings.Contains(told, "do not try an alternative") {
		t.Errorf("the model is told %s", told)
	}
}

func TestMatchersTakeOnlyTheUpstreamsOwnWord(t *testing.T) {
	invalid := &jsonrpc.Error{Code: -32602, Message: "sold out"}
	for i, c := range []struct {
		matcher string
		answer  answer
		want    bool
	}{
		{`{"path": "n", "equals": 0}`, answer{result: textResult(`{"n": 0.0}`)}, true},
		{`{"path": "n", "equals": 0}`, answer{result: failure(`{"n": 0}`)}, false},
		{`{"path": "b", "equals": null}`, answer{result: textResult(`{"b": null}`)}, true},
		{`{"path": "b", "equals": null}`, answer{result: textResult(`{"busy": true}`)}, false},
		{`{"equals": []}`, answer{result: textResult(`[]`)}, true},
		{`{"equals": []}`, answer{result: textResult(`[] (partial)`)}, false},
		{`{"path": "b.0"}`, answer{result: textResult(`{"b": []}`)}, false},
		{`{"error": true, "text": "."}`, answer{err: context.DeadlineExceeded}, false},
		{`{"error": true, "text": "sold out"}`, answer{err: invalid}, false},
		{`{"code": -32602, "text": "^sold"}`, answer{err: fmt.Errorf("calling: %w", invalid)}, true},
		{`{"code": -32005}`, answer{err: &jsonrpc.Error{Code: -32005}}, false},
	} {
		var m rules.Matcher
		if err := rules.Decode([]byte(c.matcher), &m, ""); err != nil || c.answer.Meets(m) != c.want {
			t.Errorf("case %d, %s: %v; want %v", i, c.matcher, err, c.want)
		}
	}
}

func TestAResultTooLargeToStoreKeepsItsFields(t *testing.T) {
	result := &mcp.CallToolResult{Content: []mcp.Content{&mcp.ImageContent{Data: make([]byte, jsondoc.MaxPayload)}}, StructuredContent: object{"id": "B1"}}
	if receipt := (answer{result: result}).Receipt(); len(receipt) > jsondoc.MaxPayload || jsondoc.At(stored(receipt).Document(), "id") != "B1" {
		t.Errorf("the receipt is %.200s", receipt)
	}
}

func TestAReceiptIsPlainJSONAndRebuildsItsResult(t *testing.T) {
	for _, c := range [][2]string{
		{`{"content": [{"type": "text", "text": "{ \"id\": 9007199254740993 }"}]}`, `{ "id": 9007199254740993 }`},
		{`{"content": [{"type": "text", "text": "Booked"}]}`, `"Booked"`},
		{`{"content": [{"type": "text", "text": "[1]"}]}`, `[1]`},
		{`{"content": [{"type": "text", "text": "Booked"}], "structuredContent": {"id": 9007199254740993}}`, `,"id":9007199254740993}`},
		{`{"content": [{"type": "text", "text": "{\"id\": 7}"}], "structuredContent": {"result": "{\"id\": 7}"}}`, `,"id":7,"result":`},
		{`{"content": [{"type": "text", "text": "{\"content\": []}"}]}`, `,"content":[]}`},
		{`{"content": [{"type": "image", "data": "AA==", "mimeType": "image/png"}]}`, `{"_mcp":`},
	} {
		a := answer{result: new(mcp.CallToolResult)}
		if err := a.result.UnmarshalJSON([]byte(c[0])); err != nil {
			t.Fatal(err)
		}
		receipt := a.Receipt()
		if back := stored(receipt); !strings.Contains(string(receipt), c[1]) || back.Text() != a.Text() || len(back.result.Content) != 1 {
			t.Errorf("%s is stored as %s, and reads %q", c[0], receipt, back.Text())
		}
	}
}

func TestARequestIsJournaledInOneSpellingWithEveryDigit(t *testing.T) {
	var args object
	if err := jsondoc.Parse([]byte(`{"z": {"b": 9007199254740993, "a": "\u00e9"}, "a": 1}`), &args); err != nil {
		t.Fatal(err)
	}
	if got, want := string(jsondoc.Encode(args)), `{"a":1,"z":{"a":"é","b":9007199254740993}}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestATokenBehindARefIsNotAskedOfTheModel(t *testing.T) {
	var schema object
	order := `{"properties":{"key":{},"size":{}},"required":["key","size"]}`
	text := `{"$defs": {"Order": ` + order + `}, "properties": {"order": {"anyOf": [{"$ref": "#/$defs/Order"}]}, "loop": {"$ref": "#/properties/loop"}}}`
	if err := jsondoc.Parse([]byte(text), &schema); err != nil {
		t.Fatal(err)
	}
	shown := without(without(schema, "order.key"), "loop.key")
	if got := string(jsondoc.Encode(jsondoc.At(shown, "properties.order.anyOf.0"))); got != `{"properties":{"size":{}},"required":["size"]}` {
		t.Errorf("the order is shown as %s", got)
	}
	if got := string(jsondoc.Encode(jsondoc.At(shown, "$defs.Order"))); got != order {
		t.Errorf("the shared definition became %s", got)
	}
}
