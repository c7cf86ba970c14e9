//go:build proxies

package proxies

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

// nginxFrame is what a system's nginx.conf gives, with every file in the test's folder.
const nginxFrame = `daemon off;
user %s %s;
pid nginx.pid;
events {}
http {
access_log off;
client_body_temp_path temp;
proxy_temp_path temp;
fastcgi_temp_path temp;
scgi_temp_path temp;
uwsgi_temp_path temp;
%s
}`

// A site is nginx before a cluster of three. Its certificate has an authority of its own, so a client
// that trusts only that one cannot go round it to the nodes.
type site struct {
	cluster   *localcluster.Cluster
	addr, ca  string
	clientKey string
}

// startSite runs a configuration like the guide's, with only its addresses and paths replaced.
func startSite(t *testing.T, config string) site {
	cluster := clustertest.StartWith(t, localcluster.Options{Nodes: 3, Secure: true})
	dir := t.TempDir()
	certs := filepath.Join(dir, "certs")
	if out, err := exec.Command(clustertest.Binary(t, "intentledger"), "certs", "--dir", certs, "127.0.0.1").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	addr := fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 1))
	for theirs, ours := range map[string]string{
		"10.0.0.1:7400":              cluster.Addrs()[0],
		"10.0.0.2:7400":              cluster.Addrs()[1],
		"10.0.0.3:7400":              cluster.Addrs()[2],
		"listen 443":                 "listen " + addr,
		"/etc/nginx/ledger/site.crt": filepath.Join(certs, "nodes/127.0.0.1/node.crt"),
		"/etc/nginx/ledger/site.key": filepath.Join(certs, "nodes/127.0.0.1/node.key"),
		"/etc/nginx/ledger/ca.crt":   cluster.Credentials.CAFile,
	} {
		if !strings.Contains(config, theirs) {
			t.Fatalf("the guide's configuration has no %q to replace", theirs)
		}
		config = strings.ReplaceAll(config, theirs, ours)
	}
	startNginx(t, addr, config)
	return site{cluster, addr, filepath.Join(certs, "ca.crt"), cluster.Credentials.Key}
}

func guideConfig() string {
	guide := must(os.ReadFile("../../docs/operations.md"))
	return string(regexp.MustCompile("(?s)```nginx\n(.*?)```").FindSubmatch(guide)[1])
}

func startNginx(t *testing.T, addr, config string) {
	dir := t.TempDir()
	if regexp.MustCompile(`10\.0\.0\.`).MatchString(config) {
		t.Fatalf("the configuration still names a host that is not the test's:\n%s", config)
	}
	me := must(user.Current())
	file := writeFile(t, dir, "nginx.conf", fmt.Appendf(nil, nginxFrame, me.Username, must(user.LookupGroupId(me.Gid)).Name, config))
	start(t, exec.Command("nginx", "-p", dir, "-e", "stderr", "-c", file))
	awaitListener(t, addr)
}

// A keyless node answers only requests that are addressed to loopback, so nginx must pass the client's Host on.
func TestNginxInPlaintext(t *testing.T) {
	node, addr := clustertest.Start(t, 1).Addrs()[0], fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 1))
	config := regexp.MustCompile(`(?m)^ *(\w*ssl_|server 10\.0\.0\.[23]).*\n`).ReplaceAllString(guideConfig(), "")
	startNginx(t, addr, strings.NewReplacer(
		"10.0.0.1:7400", node, "443 ssl", addr, "grpcs:", "grpc:", "https:", "http:",
		"location /", "proxy_set_header Host $http_host; grpc_set_header Host $http_host; location /",
	).Replace(config))
	for sdk, d := range startDrivers(t, "INTENTLEDGER_ADDR="+addr, "INTENTLEDGER_CA=", "INTENTLEDGER_KEY=") {
		d.bookOnce(sdk)
	}
}

func TestNginxThatPassesNoUpgrade(t *testing.T) {
	for name, change := range map[string]*strings.Replacer{
		"it drops the header": strings.NewReplacer("Upgrade $http_upgrade", `Upgrade ""`),
		"it speaks only gRPC": strings.NewReplacer("if ($http2)", "if ($host)"),
	} {
		t.Run(name, func(t *testing.T) {
			s := startSite(t, change.Replace(guideConfig()))
			for sdk, d := range startDrivers(t, "INTENTLEDGER_ADDR="+s.addr, "INTENTLEDGER_CA="+s.ca, "INTENTLEDGER_KEY="+s.clientKey) {
				d.bookOnce(sdk)
			}
		})
	}
}

var otherSDKs = map[string][]string{
	"python":     {"python", "../conformance/drivers/python/driver.py", "blocking"},
	"asyncio":    {"python", "../conformance/drivers/python/driver.py", "asyncio"},
	"typescript": {"node", "../../sdk/typescript/build/conformance/driver.mjs"},
}

func startDrivers(t *testing.T, env ...string) map[string]*driver {
	commands := maps.Clone(otherSDKs)
	commands["go"] = []string{build(t, "../conformance/drivers/go")}
	drivers := map[string]*driver{}
	for sdk, argv := range commands {
		drivers[sdk] = startDriver(t, argv, env...)
		drivers[sdk].expect(object{"op": "set_provider", "provider": "harbour"}, "error", nil)
	}
	return drivers
}

func TestNginx(t *testing.T) {
	s := startSite(t, guideConfig())
	t.Run("grpcurl", func(t *testing.T) {
		useGrpcurl(t, s.addr, "-cacert", s.ca, "-H", "Authorization: Bearer "+s.clientKey)
	})
	t.Run("JSON", func(t *testing.T) {
		for range 20 { // A refusal that overtakes its request's body was lost only now and then.
			s.callInJSON(t)
		}
	})

	drivers := startDrivers(t, "INTENTLEDGER_ADDR="+s.addr, "INTENTLEDGER_CA="+s.ca, "INTENTLEDGER_KEY="+s.clientKey)
	everySDKBooks := func(when string) {
		for sdk, d := range drivers {
			for trip := range 12 { // Together they pass nginx's default limit on a request, of 1 MiB.
				d.bookOnce(fmt.Sprint(sdk, "-", when, "-", trip))
			}
		}
	}
	everySDKBooks("healthy")
	for _, node := range s.cluster.Nodes { // One of them has each SDK's stream.
		if err := node.Kill(); err != nil {
			t.Fatal(err)
		}
		everySDKBooks("without-" + node.Name)
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
		if err := s.cluster.WaitServing(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
}

// bookOnce books, retries, and then asks for something else in that slot. Only the first may reach the provider.
func (d *driver) bookOnce(task string) {
	before := d.calls
	// The Python driver reads lines of up to 64 KiB.
	run := func(step string) object {
		return object{"op": "run", "task": task, "step": step, "kind": "lodging", "provider": "harbour", "request": step + strings.Repeat("r", 60<<10)}
	}
	d.expect(run("hotel"), "result", receipt(before+1))
	d.expect(run("hotel"), "result", receipt(before+1))
	d.expect(run("another"), "error", "differs")
	if d.calls != before+1 {
		d.t.Fatalf("%s called the provider %d times", task, d.calls-before)
	}
}

func (s site) callInJSON(t *testing.T) {
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(must(os.ReadFile(s.ca)))
	for _, version := range []int{1, 2} {
		transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, ForceAttemptHTTP2: version == 2}
		for key, want := range map[string]int{s.clientKey: http.StatusOK, "wrong": http.StatusUnauthorized} {
			req := must(http.NewRequest(http.MethodPost, "https://"+s.addr+"/intentledger.v1.Ledger/GetTask", strings.NewReader(`{"task": "json"}`)))
			req.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + key}}
			res, err := transport.RoundTrip(req)
			if err != nil {
				t.Fatal(err)
			}
			body := must(io.ReadAll(res.Body))
			res.Body.Close()
			if res.StatusCode != want || res.ProtoMajor != version {
				t.Errorf("HTTP/%d got %s %s, want %d: %s", version, res.Proto, res.Status, want, body)
			}
		}
		transport.CloseIdleConnections()
	}
}
