//go:build proxies

package proxies

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/modelcontextprotocol/go-sdk/mcp"

	"intentledger/internal/tools/localcluster/clustertest"
)

// The server is the one that the official Go SDK has for this suite.
const conformanceServer = "github.com/modelcontextprotocol/go-sdk/conformance/everything-server"

func TestMCPConformance(t *testing.T) {
	addr := fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 1))
	start(t, exec.Command(build(t, conformanceServer), "-http", addr, "-stateless=false"))
	awaitListener(t, addr)
	url := "http://" + addr + "/mcp"
	direct := runSuite(t, url)
	for check, status := range direct {
		if status == "FAILURE" {
			t.Errorf("%s fails with no proxy, so it proves nothing", check)
		}
	}
	t.Logf("%d checks", len(direct))

	ledger, tools := clustertest.Start(t, 1).Addrs()[0], toolNames(t, url)
	for name, protected := range map[string]int{"one tool protected": 1, "every tool protected": len(tools)} {
		t.Run(name, func(t *testing.T) {
			proxied := runSuite(t, startProxy(t, ledger, url, tools[:protected], tools[protected:]))
			if diff := cmp.Diff(direct, proxied); diff != "" {
				t.Errorf("the results differ (-direct +proxied):\n%s", diff)
			}
		})
	}
}

func toolNames(t *testing.T, url string) (names []string) {
	session := must(mcp.NewClient(&mcp.Implementation{Name: "test"}, nil).Connect(t.Context(), &mcp.StreamableClientTransport{Endpoint: url}, nil))
	defer session.Close()
	for tool, err := range session.Tools(t.Context(), nil) {
		names = append(names, must(tool, err).Name)
	}
	return names
}

// startProxy returns a URL at which each session gets a proxy, and a task, of its own.
func startProxy(t *testing.T, ledger, upstream string, protected, readOnly []string) string {
	tools := object{}
	for _, name := range protected {
		// These tools answer with texts and pictures, and report every failure as an error.
		tools[name] = object{"provider": "everything", "kind": name, "done": []object{{"text": "^"}}}
	}
	config := writeFile(t, t.TempDir(), "config.json", must(json.Marshal(object{
		"upstream":  object{"url": upstream},
		"task":      "{env.SESSION_ID}",
		"wait":      "2s",
		"tools":     tools,
		"read_only": readOnly,
		"providers": object{"everything": object{}},
	})))
	port := fmt.Sprint(clustertest.FreePorts(t, 1))
	start(t, exec.Command("node", "bridge.mjs", port, clustertest.Binary(t, "intentledger"), "mcp", "--config", config, "--addr", ledger))
	awaitListener(t, "127.0.0.1:"+port)
	return "http://127.0.0.1:" + port + "/mcp"
}

// runSuite returns the status of each check, by its scenario and id.
func runSuite(t *testing.T, url string) map[string]string {
	dir := t.TempDir()
	// It exits with 1 if a check fails, which the results show.
	out, _ := exec.Command("node", "node_modules/.bin/conformance", "server", "--url", url, "--output-dir", dir).CombinedOutput()
	results := map[string]string{}
	for _, file := range must(filepath.Glob(filepath.Join(dir, "*", "checks.json"))) {
		scenario := regexp.MustCompile(`-\d{4}-\d\d-\d\dT.*`).ReplaceAllString(filepath.Base(filepath.Dir(file)), "")
		var checks []struct{ ID, Status, ErrorMessage string }
		if err := json.Unmarshal(must(os.ReadFile(file)), &checks); err != nil {
			t.Fatal(err)
		}
		for _, check := range checks {
			results[scenario+"/"+check.ID] = check.Status
			if check.Status != "SUCCESS" {
				t.Logf("%s/%s: %s %s", scenario, check.ID, check.Status, check.ErrorMessage)
			}
		}
	}
	if len(results) == 0 {
		t.Fatalf("the suite gave no results:\n%.3000s", out)
	}
	return results
}
