//go:build packages

package packages

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"intentledger/internal/common/release"
	"intentledger/internal/tools/localcluster/clustertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

var (
	checkout = must(filepath.Abs("../.."))
	dist     = filepath.Join(checkout, "dist")
	version  = strings.Split(release.Version(), "+")[0]
	platform = runtime.GOOS + "-" + runtime.GOARCH
)

// built names a file of the release by what follows its version.
func built(suffix string) string { return filepath.Join(dist, "intentledger-"+version+suffix) }

// A machine is an empty folder outside the checkout, and the variables of the commands that run there.
type machine struct {
	t   *testing.T
	dir string
	env []string
}

func newMachine(t *testing.T) machine {
	t.Parallel()
	return machine{t, t.TempDir(), os.Environ()}
}

func (m machine) only(env ...string) machine { return machine{m.t, m.dir, env} }

func (m machine) path(name string) string { return filepath.Join(m.dir, name) }

// command looks for the program on the machine's own PATH.
func (m machine) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(m.t.Context(), "env", args...)
	cmd.Dir, cmd.Env = m.dir, m.env
	return cmd
}

func (m machine) run(args ...string) string {
	m.t.Helper()
	var complaints bytes.Buffer
	cmd := m.command(args...)
	cmd.Stderr = &complaints
	said, err := cmd.Output()
	if err != nil {
		m.t.Fatalf("%v: %v\n%s%s", args, err, said, &complaints)
	}
	return string(said)
}

func (m machine) write(name, text string) {
	if err := os.WriteFile(m.path(name), []byte(text), 0o644); err != nil {
		m.t.Fatal(err)
	}
}

// serve runs a program until the test ends, and returns once it is ready.
func (m machine) serve(cmd *exec.Cmd, ready func() bool) {
	m.t.Helper()
	var said bytes.Buffer
	cmd.Stdout, cmd.Stderr = &said, &said
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() {
		if _ = cmd.Wait(); m.t.Failed() {
			m.t.Logf("%v:\n%s", cmd.Args, &said)
		}
	})
	for deadline := time.Now().Add(time.Minute); !ready(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			m.t.Fatalf("%v is not ready", cmd.Args)
		}
	}
}

// dev starts a cluster with a program of the release, and returns the variable that names it.
func (m machine) dev(program string) string {
	port := fmt.Sprint(clustertest.FreePorts(m.t, 6))
	m.serve(m.command(program, "dev", "--dir", "ledger", "--base-port", port), func() bool {
		_, err := os.Stat(m.path("ledger/cluster.json"))
		return err == nil
	})
	return "INTENTLEDGER_ADDR=127.0.0.1:" + port
}

// firstBlock returns a page's first piece of code in a language.
func firstBlock(page, language string) string {
	return regexp.MustCompile("(?ms)^```" + language + "\n(.*?)^```").FindStringSubmatch(string(must(os.ReadFile(filepath.Join(checkout, page)))))[1]
}
