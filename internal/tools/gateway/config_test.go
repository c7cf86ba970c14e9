package gateway

import (
	"os"
	"strings"
	"testing"
)

func TestMistakesNameTheirPlaceAndCause(t *testing.T) {
	t.Setenv("MOCKS", "http://127.0.0.1:1")
	clean, err := os.ReadFile("../../../examples/support/apis.json")
	if err == nil {
		_, err = parse(clean)
	}
	if err != nil {
		t.Fatal(err)
	}
	const tickets, send, deskURL = `apis.desk.routes."POST /tickets"`, `apis.mail.routes."POST /send"`, `"url": "{env.MOCKS}/desk",`
	inSend := func(keys string) [2]string { return [2]string{`"POST /send": {`, `"POST /send": {` + keys + `,`} }
	inDesk := func(keys string) [2]string { return [2]string{deskURL, deskURL + keys + `,`} }
	for edit, want := range map[[2]string]string{
		{`"POST /send": {` + "\n          " + `"subject": "{body.case}",`, `"POST /send": {`}: send + ".subject: is needed, to tell a second request from a retry",
		{`"POST /send"`, `"send"`}:                                      `apis.mail.routes."send": must be a method and a path`,
		{`"POST /send"`, `"POST /send?now=1"`}:                          "must be a method and a path",
		{`"POST /send"`, `"POST /send/{id}.json"`}:                      "only as a whole part",
		{`"POST /send"`, `"POST /..."`}:                                 "only under pass",
		{`"POST /sandboxes"`, `"POST /%74ickets"`}:                      "matches the same requests",
		{`"mail": {`, `"my mail": {`}:                                   "apis.my mail: is the start of a path",
		{`{env.MOCKS}/mail`, `mail.example.com`}:                        "apis.mail.url: must be",
		{`{env.MOCKS}/mail`, `https://{header.Host}`}:                   "apis.mail.url: {header.Host} is not available",
		{`{env.MOCKS}/mail`, `https://ann:pw@example.com`}:              "apis.mail.url: must end with its path",
		{`{body.order}`, `{args.order}`}:                                "{args.order} is not available",
		{`{body.order}`, `{header.authorization}`}:                      "{header.Authorization} is a credential",
		{`{body.order}`, `{path.order}`}:                                "needs a {order} in the route's path",
		{`"token": "body.reference",`, ``}:                              tickets + ".token: is needed",
		{`"body.reference"`, `"reference"`}:                             "token: must be a place in the request",
		{`"body.reference"`, `"body.items.0.ref"`}:                      "cannot be inside a list",
		{`"late_call_bound": "5s",`, ``}:                                "apis.desk.late_call_bound: is needed",
		{`reference={token}`, `case={body.case}`}:                       tickets + ".check.request: must pass {token}",
		{`GET /tickets?`, `GET http://example.com/tickets?`}:            tickets + ".check.request: must be a method and a path",
		{`GET /tickets?`, `POST /tickets?`}:                             "is the route itself",
		{`"absent": [{"equals": []}],`, ``}:                             "give either absent",
		{`[{"equals": []}]`, `[{"status": 500}]`}:                       "a server's error may come before or after",
		{`/tickets/{result.id}`, `/tickets`}:                            tickets + ".cancel.request: must name the effect",
		inSend(`"done": [{"status": 307}]`):                             "only a 2xx, a 302 or a 303",
		inSend(`"done": [{"status": 409}]`):                             "only a 2xx, a 302 or a 303",
		inSend(`"done": [{"code": 0}]`):                                 send + ".done[0].code: is for MCP",
		inSend(`"provider": "desk"`):                                    "one name must mean one account",
		inSend(`"kind": "payment"`):                                     send + ".purpose: is needed",
		inSend(`"from": "{body.at}", "time_of_day": true`):              "needs either until, or lasts",
		inSend(`"amount": "1", "decimals": 0`):                          send + ".if_unknown: never applies to money",
		{`"assume_done"`, `"send_again"`}:                               `must be "ask" or "assume_done"`,
		{`"currency": "usd",`, ``}:                                      "is needed with outside_sale",
		inSend(`"subjet": "x"`):                                         "unknown key",
		inDesk(`"pass": ["POST /..."]`):                                 "would let the calls or cancels of " + tickets,
		inDesk(`"pass": ["DELETE /tickets/{id}"]`):                      "would let the calls or cancels of " + tickets,
		inDesk(`"store_headers": ["Cookie"]`):                           "is a credential",
		inDesk(`"credentials": {"Authorization": "x"}`):                 `apis.desk.credentials."Authorization": must be a place`,
		inDesk(`"credentials": {"header.X": "{env.NO_SUCH_VARIABLE}"}`): "NO_SUCH_VARIABLE is not set",
		{`"apis"`, `"mcp": {"hotels": {"upstream": {}}}, "apis"`}:       "mcp.hotels.upstream: give either command or url",
	} {
		if _, err := parse([]byte(strings.Replace(string(clean), edit[0], edit[1], 1))); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("with %s: got %v, want %s", edit[1], err, want)
		}
	}
}

func TestAGetThatActsStopsAllOthersFromPassing(t *testing.T) {
	c, err := parse([]byte(`{"apis": {"sms": {"url": "http://127.0.0.1:1", "routes": {"GET /send": {"subject": "{query.to}"}}}}}`))
	if err != nil || len(c.APIs["sms"].passed) > 0 {
		t.Errorf("it passes %v, or fails: %v", c.APIs["sms"].Pass, err)
	}
}
