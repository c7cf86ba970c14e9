package api

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestASignedBackupKeepsScopesAndTheRecordOfWhoDidWhat(t *testing.T) {
	a := newAgency(t)
	payment, job := a.pay("trip"), a.key("nightly --role operator --namespace * --allow backup").key
	a.want(0, "Copied", "backup --to b --key %s", job)
	a.pay("later")
	a.want(0, "Copied", "backup --to b --key %s", job)
	a.want(1, "an operator with no scope", "key revoke payer --key %s", job)
	a.want(0, "2 tasks", "restore --from b --check")

	c := clustertest.StartWith(t, localcluster.Options{Secure: true, Empty: true})
	old := a.c.Credentials.CAFile
	a.env = []string{"INTENTLEDGER_ADDR=" + c.Nodes[0].Addr, "INTENTLEDGER_CA=" + c.Credentials.CAFile, "INTENTLEDGER_KEY=" + c.Credentials.Key}
	a.want(1, "give the old ca.crt as --signed-by", "restore --from b")
	a.want(0, "Restored", "restore --from b --signed-by %s --confirm-keys hotel-agent", old)
	hotel := callerOf(t, c, 0).withKey(a.hotel.key)
	hotel.call("Ledger/Report", `{"token":%q,"outcome":"REPORT_ENDED"}`, payment).fails("permission_denied", "bank")
	hotel.ok("Review/GetHistory", `{"task":"trip"}`).has("events.0.actor", "payer")
	if log := a.want(0, "", "audit"); strings.Count(log, "it may claim:bank") != 1 || strings.Count(log, "provider bank") != 1 {
		t.Errorf("the audit log is\n%s", log)
	}
}

func TestARevokedNodeIsCutOffAndComesBackWithANewCertificate(t *testing.T) {
	s := newShell(t)
	port := clustertest.FreePorts(t, 6)
	s.want(0, "", "certs --dir certs a.invalid b.invalid c.invalid")
	// The thief has a certificate from before the last renewal.
	if err := os.CopyFS(filepath.Join(s.dir, "stolen"), os.DirFS(filepath.Join(s.dir, "certs/nodes/c.invalid"))); err != nil {
		t.Fatal(err)
	}
	s.want(0, "", "certs --dir certs c.invalid")
	node := func(i int, certs string) []string {
		return []string{"node", "--data", fmt.Sprint("n", i), "--name", fmt.Sprint("n", i), "--listen", local(port + 2*i), "--join", local(port), "--certs", certs}
	}
	s.background(node(0, "certs/nodes/a.invalid")...)
	s.background(node(1, "certs/nodes/b.invalid")...)
	thief := s.background(node(2, "stolen")...)
	s.env = []string{"INTENTLEDGER_CA=certs/ca.crt", "INTENTLEDGER_KEY=" + string(must(os.ReadFile(filepath.Join(s.dir, "certs/first.key"))))}
	s.awaitStatus(local(port), 1, local(port+2))
	s.awaitStatus(local(port), 1, local(port+4))
	s.want(0, "3 nodes", "init --addr %s --partitions 2", local(port))
	sees := func(from int, path, want string) {
		t.Helper()
		eventually(t, fmt.Sprintf("n%d's status has %s of %s", from, path, want), func() bool {
			_, status, _ := s.try("status --json --addr %s", local(port+2*from))
			return answer{text: status}.get(path) == want
		})
	}
	sees(0, "nodes.2.up", "true")
	s.want(0, "Copied", "backup --to b --addr %s", local(port+4))
	s.want(0, "Copied", "backup --to b --addr %s", local(port))

	s.want(1, "does not exist", "certs --dir certs --revoke d.invalid")
	s.want(1, "not a node's certificate", "certs --dir certs --revoke certs/ca.crt")
	s.want(0, "Revoked", "certs --dir certs --revoke c.invalid")
	sees(0, "nodes.2.up", "false")
	sees(1, "nodes.2.up", "false")
	s.want(1, "revoked", "status --addr %s", local(port+4))
	s.env[0] = "INTENTLEDGER_CA=stolen/ca.crt" // A client that has no list still talks to the thief.
	sees(2, "serving", "false")
	s.env[0] = "INTENTLEDGER_CA=certs/ca.crt"
	sees(0, "serving", "true")
	s.want(1, "has been revoked, and it signed an earlier run", "restore --from b --check")
	s.want(1, "Back up to a new folder", "backup --to b --addr %s", local(port))
	s.want(0, "", "restore --from b --check --unsigned")

	s.terminate(thief)
	s.want(0, "", "certs --dir certs c.invalid")
	s.background(node(2, "certs/nodes/c.invalid")...)
	sees(0, "nodes.2.up", "true")
}
