package gateway

import (
	"bufio"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"intentledger/examples/mcp/hotels"
	"intentledger/internal/tools/localcluster/clustertest"
)

const supportFolder = "../../examples/support/"

// blocksOfGuide returns the guide's blocks of code in one language.
func blocksOfGuide(t *testing.T, language string) (blocks []string) {
	guide, err := os.ReadFile("../../docs/gateway.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(guide), -1) {
		blocks = append(blocks, match[1])
	}
	if len(blocks) == 0 {
		t.Fatalf("the guide has no %s", language)
	}
	return blocks
}

// startMocks returns the URL of the support agent's APIs.
func startMocks(t *testing.T, env ...string) string {
	mocks := exec.Command("python3", supportFolder+"mocks.py", "0")
	mocks.Env = append(os.Environ(), env...)
	out, err := mocks.StdoutPipe()
	if err == nil {
		err = mocks.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup((&process{Cmd: mocks}).kill)
	url, err := bufio.NewReader(out).ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(url)
}

func TestEveryFileInTheGuideIsValid(t *testing.T) {
	t.Parallel()
	upstream := httptest.NewServer(hotels.New().Handler())
	defer upstream.Close()
	for _, file := range blocksOfGuide(t, "json") {
		check := exec.Command(clustertest.Binary(t, "intentledger"), "gateway", "--check", "--config", saved(t, file))
		check.Env = append(os.Environ(), "MOCKS="+upstream.URL, "HOTELS_URL="+upstream.URL, "PAYMENTS_KEY=key")
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("%s\n%s", out, file)
		}
	}
}

func TestTheGuidesFirstRequestsGetWhatItShows(t *testing.T) {
	t.Parallel()
	gateway := startGateway(t, clusterAddrs(t), saved(t, blocksOfGuide(t, "json")[0]), []string{"MOCKS=" + startMocks(t)})
	for _, exchange := range strings.Split(blocksOfGuide(t, "console")[0], "$ ")[1:] {
		command, shown, _ := strings.Cut(strings.TrimSpace(exchange), "\n")
		out, err := exec.Command("sh", "-c", strings.ReplaceAll(command, "http://127.0.0.1:7500", gateway.url)).CombinedOutput()
		if want := strings.ReplaceAll(regexp.QuoteMeta(shown), `\.\.\.`, ".*"); err != nil || !regexp.MustCompile(`^`+want+`\s*$`).Match(out) {
			t.Errorf("%s\ngot  %s, %v\nwant %s", command, out, err, shown)
		}
	}
}
