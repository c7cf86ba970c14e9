package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"intentledger/internal/server/memory"
	"intentledger/internal/tools/localcluster/clustertest"
)

// A shell runs the program in a folder of its own.
type shell struct {
	t   *testing.T
	dir string
	env []string
}

func newShell(t *testing.T) *shell {
	t.Parallel()
	return &shell{t: t, dir: t.TempDir()}
}

func (s *shell) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), clustertest.Binary(s.t, "intentledger"), args...)
	cmd.Dir, cmd.Env = s.dir, append([]string{"TMPDIR=" + os.TempDir()}, s.env...)
	return cmd
}

// try runs a line, which is split at spaces, to its end.
func (s *shell) try(format string, args ...any) (code int, stdout, stderr string) {
	var out, errs bytes.Buffer
	cmd := s.command(strings.Fields(fmt.Sprintf(format, args...))...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	_ = cmd.Run() // The code says it all: -1 if it never ran.
	return cmd.ProcessState.ExitCode(), out.String(), errs.String()
}

// want checks a line's exit code, and that it says something. It returns standard output.
func (s *shell) want(code int, says, format string, args ...any) string {
	s.t.Helper()
	got, stdout, stderr := s.try(format, args...)
	if got != code || !strings.Contains(stdout+stderr, says) {
		s.t.Fatalf("%s\nexited with %d; want %d and %q in:\n%s%s", fmt.Sprintf(format, args...), got, code, says, stdout, stderr)
	}
	return stdout
}

// background starts a process, and stops it when the test ends.
func (s *shell) background(args ...string) *exec.Cmd {
	var output bytes.Buffer
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &output, &output
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() {
		if _ = cmd.Wait(); s.t.Failed() {
			s.t.Logf("%v:\n%s", args, &output)
		}
	})
	return cmd
}

func (s *shell) terminate(cmd *exec.Cmd) {
	s.t.Helper()
	if err := cmd.Process.Signal(syscall.SIGTERM); err != nil {
		s.t.Fatal(err)
	}
	if err := cmd.Wait(); err != nil {
		s.t.Fatalf("%v ended with %v", cmd.Args, err)
	}
}

func (s *shell) awaitStatus(addr string, code int, says string) {
	s.t.Helper()
	eventually(s.t, fmt.Sprintf("status exits with %d and says %q", code, says), func() bool {
		got, stdout, stderr := s.try("status --addr %s", addr)
		return got == code && strings.Contains(stdout+stderr, says)
	})
}

func local(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func TestMistakesAreNamed(t *testing.T) {
	s := newShell(t)
	port := clustertest.FreePorts(t, 2)
	node := "node --data d --listen " + local(port)
	for line, says := range map[string]string{
		"":                                   "no command",
		"nod":                                `unknown command "nod"`,
		"node --listen " + local(port):       "--data is needed",
		"node --data d --listen 7400":        "--listen",
		"node --data d --listen [::1]:65535": "no next port",
		node + " --join nowhere":             "--join",
		node + " --pprof :6060":              "--pprof",
		node + " --memory lots":              "not a size",
		node + " --memory 768":               "at least 256 MiB",
		node + " --memory 1000TiB":           "is more than",
		node + " --shards -1":                "--shards",
		node + " --rak r":                    "rak",
		node + " extra":                      `unexpected argument "extra"`,
		"dev":                                "--dir is needed",
		"dev --dir d --nodes 0":              "--nodes",
		"init --replicas 2":                  "--replicas",
		"status --addr nowhere":              "HOST:PORT",
		"key create k --role boss":           "--role",
		"key revoke":                         "name one key",
		"certs --dir d ../up":                "not a host name",
		"certs --dir d 10.0.0.1:7400":        "leave out the port",
	} {
		s.want(2, says, "%s", line)
	}
	// These are refused before anything listens or dials.
	for _, line := range []string{
		fmt.Sprint("node --data d --listen 0.0.0.0:", port),
		fmt.Sprintf("node --data d --listen :%d --advertise %s", port, local(port)),
		node + " --advertise node.invalid:7400",
		node + " --advertise-peer node.invalid:7401",
	} {
		s.want(2, "--certs", "%s", line)
	}
	if left := must(os.ReadDir(s.dir)); len(left) > 0 {
		t.Errorf("mistakes left %v behind", left)
	}
	for _, command := range []string{"node", "init", "dev", "status", "certs", "vouch", "key create", "key list", "key revoke"} {
		s.want(0, "Usage: intentledger "+command, "%s --help", command)
	}
	s.want(1, local(port), "status --addr %s", local(port))
}

type manifestNode struct {
	Name, Rack, Addr, Data string
	Pid                    int
	Argv                   []string
}

// awaitManifest waits for a cluster.json that does not list the process stale.
func awaitManifest(t *testing.T, path string, stale int) []manifestNode {
	var manifest struct{ Nodes []manifestNode }
	eventually(t, "dev has written cluster.json", func() bool {
		data, err := os.ReadFile(path)
		return err == nil && json.Unmarshal(data, &manifest) == nil && manifest.Nodes[0].Pid != stale
	})
	return manifest.Nodes
}

func alive(pid int) bool { return syscall.Kill(pid, 0) == nil }

func TestDev(t *testing.T) {
	s := newShell(t)
	port, manifest := clustertest.FreePorts(t, 6), filepath.Join(s.dir, "d", "cluster.json")
	dev := s.background("dev", "--dir", "d", "--base-port", fmt.Sprint(port))
	nodes := awaitManifest(t, manifest, 0)
	for i, n := range nodes {
		if n.Name != fmt.Sprint("n", i) || n.Rack != fmt.Sprint("r", i) || n.Addr != local(port+2*i) || !alive(n.Pid) || !filepath.IsAbs(n.Data) {
			t.Fatalf("node %d is %+v", i, n)
		}
	}
	if share := fmt.Sprintf("--memory %dMiB", max(memory.Default()/3, memory.LeastLimit)>>20); !strings.Contains(strings.Join(nodes[0].Argv, " "), share) {
		t.Errorf("%v lacks %s", nodes[0].Argv, share)
	}
	k := caller{t: t, addr: nodes[0].Addr}
	answer{t: t, text: s.want(0, "", "status --json --addr %s", k.addr)}.has("serving", "true", "nodes.2.up", "true")
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	token := k.book("trip")
	s.want(1, "not free", "dev --dir d")
	awaitManifest(t, manifest, 0)
	s.want(1, "created already", "init --addr %s", k.addr)
	s.want(0, "No replica", "vouch n1 --addr %s", k.addr)

	for _, n := range nodes[1:] {
		if err := syscall.Kill(n.Pid, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
	}
	s.awaitStatus(k.addr, 1, "down")
	answer{t: t, text: s.want(1, "not every partition", "status --json --addr %s", k.addr)}.has("serving", "false")
	k.call("Ledger/ListEffects", `{"task":"trip"}`).fails("unavailable", "")
	outsider := s.background(nodes[1].Argv[1:]...)
	s.awaitStatus(k.addr, 0, "down")

	s.terminate(dev)
	if alive(nodes[0].Pid) {
		t.Error("dev left its node running")
	}
	s.want(1, "not every partition", "status --addr %s", nodes[1].Addr)
	s.terminate(outsider)

	s.want(1, "3 nodes", "dev --dir d --nodes 5")
	s.background("dev", "--dir", "d")
	k.addr = awaitManifest(t, manifest, nodes[0].Pid)[2].Addr
	k.ok("Ledger/ListEffects", `{"task":"trip"}`).has("effects.0.claim.token", token)
}

func TestSecuredClusterByHand(t *testing.T) {
	s := newShell(t)
	port := clustertest.FreePorts(t, 9)
	s.want(0, "first.key", "certs --dir certs 127.0.0.1")
	first := must(os.ReadFile(filepath.Join(s.dir, "certs", "first.key")))
	s.want(0, "nodes/localhost", "certs --dir certs localhost")
	s.want(0, "", "certs --dir other 127.0.0.1")
	s.want(1, "node.invalid", "node --data x --listen %s --advertise node.invalid:1 --certs certs/nodes/localhost", local(port))

	node := func(i int, certs string, more ...string) {
		s.background(append([]string{"node", "--data", fmt.Sprint("n", i), "--listen", local(port + 2*i), "--join", local(port), "--certs", certs}, more...)...)
	}
	node(0, "certs/nodes/127.0.0.1", "--pprof", local(port+8))
	node(3, "other/nodes/127.0.0.1")
	s.env = []string{"INTENTLEDGER_CA=certs/ca.crt"}
	s.want(1, "unauthenticated", "init --addr %s", local(port))
	(&shell{t: t, dir: s.dir}).want(1, "give --ca", "status --addr %s", local(port))
	s.want(1, "unknown authority", "init --addr %s --ca other/ca.crt --key-file other/first.key", local(port))
	node(1, "certs/nodes/127.0.0.1")
	node(2, "certs/nodes/localhost")
	for _, i := range []int{1, 2} {
		s.awaitStatus(local(port)+" --key-file certs/first.key", 1, fmt.Sprint(":", port+2*i))
	}

	// The node with another authority's certificate is not among the three.
	if err := os.WriteFile(filepath.Join(s.dir, "saved.key"), fmt.Appendf(nil, "\ufeff%s\r\n", bytes.TrimSpace(first)), 0o600); err != nil {
		t.Fatal(err)
	}
	s.want(0, "3 nodes, 2 partitions", "init --addr %s --partitions 2 --key-file saved.key", local(port))
	secret := s.want(0, "shown only now", "key create admin --role operator --namespace * --addr %s --key-file saved.key", local(port))
	s.env = append(s.env, "INTENTLEDGER_KEY="+secret)
	s.want(0, local(port+4), "status --addr https://%s", local(port))
	name := answer{t: t, text: s.want(0, "", "key list --json --addr %s", local(port+2))}.get("keys.1.name")
	s.want(0, "Revoked", "key revoke %s --addr %s", name, local(port))
	s.want(1, "revoked", "key list --addr %s --key-file saved.key", local(port))

	profiles := must(http.NewRequest(http.MethodGet, "http://"+local(port+8)+"/debug/pprof/cmdline", nil))
	if a := (caller{t: t}).send(profiles); a.status != http.StatusOK {
		t.Errorf("profiles: %d %s", a.status, a.text)
	}
	profiles.Host = "shop.example"
	caller{t: t}.send(profiles).fails("permission_denied", "Host")
}

func TestVouchAsksFirst(t *testing.T) {
	s := newShell(t)
	c := clustertest.Start(t, 3)
	k := callerOf(t, c, 0)
	k.ok("Ledger/SetProvider", `{"name":"hotels"}`)
	for _, err := range []error{c.Nodes[2].Kill(), c.Nodes[1].Kill(), os.RemoveAll(c.Nodes[1].Data), c.Nodes[1].Start()} {
		if err != nil {
			t.Fatal(err)
		}
	}
	s.awaitStatus(k.addr, 1, "Waiting: partition 1 on n1")
	s.want(1, "no member", "vouch n9 --addr %s", k.addr)
	s.want(1, "nothing was changed", "vouch n1 --addr %s", k.addr)
	s.want(1, "Waiting: partition 1 on n1", "status --addr %s", k.addr)
	s.awaitStatus(k.addr, 1, "see: intentledger vouch n1")
	s.want(0, "Vouched for n1", "vouch n1 --addr %s --accept-data-loss", k.addr)
	// It may have lost effects, so it grants nothing until a person has said so a second time.
	s.awaitStatus(k.addr, 1, "is HELD")
	s.want(1, "nothing was changed", "release-hold --addr %s", k.addr)
	s.want(1, "is HELD", "status --addr %s", k.addr)
	s.want(0, "Released the hold", "release-hold --addr %s --accept-data-loss", k.addr)
	s.awaitStatus(k.addr, 0, "down")
	k.book("trip-9")
}

func TestTheAddressComesFromTheEnvironment(t *testing.T) {
	s, addr := newShell(t), clustertest.Start(t, 1).Addrs()[0]
	closed := fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 1))
	s.env = []string{"INTENTLEDGER_ADDR= " + addr + ", " + closed}
	s.want(0, addr, "status")
	s.want(1, closed, "status --addr %s", closed)
}

func TestACommandPassesOverNodesThatDoNotAnswer(t *testing.T) {
	s, addr := newShell(t), clustertest.Start(t, 1).Addrs()[0]
	closed := fmt.Sprint("127.0.0.1:", clustertest.FreePorts(t, 1))
	frozen, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	s.env = []string{fmt.Sprintf("INTENTLEDGER_ADDR=%s,%s,%s", closed, frozen.Addr(), addr)}
	s.want(0, addr, "status")
	s.want(2, "names no node", "status --addr ,")
}
