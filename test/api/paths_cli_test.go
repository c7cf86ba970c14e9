package api

import (
	"os"
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAURLIsNotTakenForALocalPath(t *testing.T) {
	s := newShell(t)
	s.env = []string{"INTENTLEDGER_ADDR=" + clustertest.Start(t, 1).Nodes[0].Addr}
	for _, place := range []string{"s3:/bucket/ledger", "gs:/bucket", "file:///backups", "admin@vault:/backups"} {
		for _, line := range []string{"backup --to %s", "restore --check --from %s", "salvage --to %s folder", "certs --dir %s 127.0.0.1"} {
			s.want(2, "takes only a local path", line, place)
		}
	}
	s.want(2, "takes only a local path", "salvage --to s3://bucket/ledger folder")
	s.want(2, "set AWS_REGION", "backup --to s3://bucket/ledger")
	if made := must(os.ReadDir(s.dir)); len(made) > 0 {
		t.Errorf("the refused commands made %s", made[0].Name())
	}
	for _, folder := range []string{"./s3:/bucket", "2030-05-01T10:00/ledger"} {
		s.want(0, "Copied", "backup --to %s", folder)
		s.want(0, "", "restore --check --from %s", folder)
	}
}
