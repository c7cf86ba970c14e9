package api

import (
	"net/http"
	"strings"
	"testing"

	"intentledger/internal/common/duplex"
)

func (k caller) get(path string) answer {
	request := must(http.NewRequestWithContext(k.t.Context(), http.MethodGet, "https://"+k.addr+path, nil))
	request.Header.Set("Authorization", "Bearer "+k.key)
	return k.send(request)
}

func TestAMetricsKeyReadsOnlyMetrics(t *testing.T) {
	a := newAgency(t)
	a.pay("paid")
	for name, namespace := range map[string]string{"own": "default", "all": "*"} {
		scraper := a.key(name + " --role metrics --namespace " + namespace)
		if page := scraper.get("/metrics"); page.status != http.StatusOK || !strings.Contains(page.text, "intentledger_operations_total") {
			t.Errorf("the key %s scrapes %d %.200s", name, page.status, page.text)
		}
		scraper.call("Ledger/ListEffects", `{"task":"paid"}`).fails("permission_denied", "has the metrics role")
		for _, method := range []string{"Admin/Status", "Admin/ListKeys", "Review/ListTasks"} {
			scraper.call(method, `{}`).fails("permission_denied", "has the metrics role")
		}
		stream := scraper.request("Stream/Exchange", "")
		stream.Header.Set("Connection", "Upgrade")
		stream.Header.Set("Upgrade", duplex.Protocol)
		if opened := scraper.send(stream); !strings.Contains(opened.text, "has the metrics role") {
			t.Errorf("the key %s opens a stream: %d %s", name, opened.status, opened.text)
		}
	}
	a.want(1, "needs the reader role", "key create wider --role metrics --allow read")
}

func TestAMetricsKeyOfTheWholeClusterIsNoOperator(t *testing.T) {
	a := newAgency(t)
	a.key("prometheus --role metrics --namespace *")
	first := a.root.ok("Admin/ListKeys", `{}`).get("keys.0.name")
	a.root.ok("Admin/RevokeKey", `{"name":%q}`, first)
	a.root.call("Admin/RevokeKey", `{"name":"on-call"}`).fails("failed_precondition", "the last key that operates the cluster")
}
