//go:build known

package directory

import (
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func TestKnownVD4TheRecordOfALimitStaysForADay(t *testing.T) {
	d := auditedDraft(&wire.Directory{}, "root")
	d.Level = wire.StrictLevel
	for n := range MaxRecordsOfKind + 1 {
		d.audit(v1.AuditKind_AUDIT_KIND_LIMIT, "travel", fmt.Sprint("card/", n), "limit from 1 to 2")
	}
	if oldest := AuditLog(d.Directory)[0]; oldest.Subject != "card/0" {
		t.Errorf("the log begins with %v", oldest)
	}
}
