package directory

import (
	"fmt"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

func auditedDraft(base *wire.Directory, actor string) draft {
	d := newDraft(base, newPlaces())
	d.actor = actor
	return d
}

// The changes are a day apart, since no record is pushed out sooner.
func TestAFloodOfChangesPushesOutOnlyItsOwnRecords(t *testing.T) {
	d := auditedDraft(&wire.Directory{}, "root")
	d.putKey(&wire.StoredKey{Key: &v1.Key{Name: "flooder", Namespace: "travel"}})
	d.setProviderOnRecord("billing", &v1.SetProviderRequest{Name: "bank"})
	d.setProviderOnRecord("travel", &v1.SetProviderRequest{Name: "cars"})
	subjects := func() (names []string) {
		for _, r := range AuditLog(d.Directory)[:3] {
			names = append(names, r.Subject)
		}
		return names
	}
	for size := range uint32(MaxAuditRecords) {
		d.unixMs += leastAuditMs
		d.setProviderOnRecord("travel", &v1.SetProviderRequest{Name: "hotels", BatchSize: size})
	}
	if len(d.Audit) != 3+MaxRecordsOfSubject || !slices.Equal(subjects(), []string{"flooder", "bank", "cars"}) {
		t.Fatalf("%d records are left, first those of %v", len(d.Audit), subjects())
	}
	before, now := d.Directory, d.unixMs
	d = auditedDraft(before, "flooder")
	d.unixMs = now
	for size := range uint32(MaxAuditRecords) {
		d.unixMs += leastAuditMs
		d.setProviderOnRecord("travel", &v1.SetProviderRequest{Name: fmt.Sprint(size % 200), BatchSize: size})
	}
	if len(d.Audit) != 2+MaxRecordsOfKind || !slices.Equal(subjects()[:2], []string{"flooder", "bank"}) {
		t.Fatalf("%d records are left, first those of %v", len(d.Audit), subjects())
	}
	if !Patch(before, Diff(before, d.Directory)).EqualVT(d.Directory) {
		t.Error("a follower gets another log")
	}
}

func TestARecoveryKeepsBothHistoriesOfAKey(t *testing.T) {
	claimsAt := func(providers ...string) *v1.Scope {
		return &v1.Scope{Rights: []*v1.Right{{Action: v1.Action_ACTION_CLAIM, Providers: providers}}}
	}
	base := auditedDraft(&wire.Directory{}, "root")
	base.putKey(&wire.StoredKey{Key: &v1.Key{Name: "k"}})
	lost, kept := auditedDraft(base.Directory, "day"), auditedDraft(base.Directory, "night")
	lost.narrowKey(&v1.NarrowKeyRequest{Name: "k", Scope: claimsAt("cars", "hotels"), ExpiresAtMs: 5})
	kept.narrowKey(&v1.NarrowKeyRequest{Name: "k", Scope: claimsAt("bank", "hotels")})
	for range 2 {
		kept.merge(lost.Directory, false)
	}
	if key := kept.Keys[0].Key; !key.EqualVT(&v1.Key{Name: "k", Scope: claimsAt("hotels"), ExpiresAtMs: 5}) {
		t.Errorf("the key is %v", key)
	}
	if log := AuditLog(kept.Directory); len(log) != 3 || log[2].Actor != "day" || log[2].Id != 3 {
		t.Errorf("the log is %v", log)
	}
}

func TestARecordMadeAfterARestoreHasAHigherIDThanAnyBefore(t *testing.T) {
	at := func(base *wire.Directory, unixMs int64) draft {
		d := auditedDraft(base, "root")
		d.unixMs = unixMs
		return d
	}
	lastID := func(d draft) uint64 { return AuditLog(d.Directory)[len(d.Audit)-1].Id }
	backedUp := auditedDraft(&wire.Directory{}, "root")
	for size := range uint32(MaxRecordsOfSubject + 50) {
		backedUp.setProviderOnRecord("travel", &v1.SetProviderRequest{Name: "hotels", BatchSize: size})
	}
	lost, restored := at(backedUp.Directory, 1_800_000_000_000), at(&wire.Directory{}, 1_800_000_060_000)
	lost.setProviderOnRecord("travel", &v1.SetProviderRequest{Name: "cars"})
	if restored.mergeAudit(AuditLog(backedUp.Directory)); lastID(restored) != lastID(backedUp) {
		t.Errorf("record %d was restored as %d", lastID(backedUp), lastID(restored))
	}
	if restored.putKey(&wire.StoredKey{Key: &v1.Key{Name: "newcomer"}}); lastID(restored) <= lastID(lost) {
		t.Errorf("a reader who has record %d skips the new one, %d", lastID(lost), lastID(restored))
	}
}

func TestTheLogSaysWhichAccountRulesWereDropped(t *testing.T) {
	before := &v1.SetProviderRequest{AccountRules: []*v1.AccountRule{{Provider: "bank", Account: "card/*"}}}
	if got, want := changeInWords(before, &v1.SetProviderRequest{}), "account_rules from [{provider bank, account card/*}] to []"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestNoFloodPushesOutARecordOfTheLastDay(t *testing.T) {
	d := auditedDraft(&wire.Directory{}, "flooder")
	d.unixMs = 1_800_000_000_000
	d.putKey(&wire.StoredKey{Key: &v1.Key{Name: "k", Namespace: "travel"}})
	flood := func(n uint32) (made int) {
		for _, result := range []*v1.Result{
			d.setProviderOnRecord("travel", &v1.SetProviderRequest{Name: "hotels", BatchSize: n}),
			d.narrowKey(&v1.NarrowKeyRequest{Name: "k", ExpiresAtMs: 1_900_000_000_000 - int64(n)}),
		} {
			if result.GetError() == nil {
				made++
			}
		}
		return made
	}
	made := 1
	for n := range uint32(MaxRecordsOfKind + 100) {
		made += flood(n)
	}
	if len(d.Audit) != made || made != 2+2*MaxRecordsOfKind || d.Providers[0].Settings.BatchSize != MaxRecordsOfKind {
		t.Fatalf("%d changes have %d records, and left %v", made, len(d.Audit), d.Providers[0])
	}
	if d.revokeKey("k", false, "root") != nil || len(d.Audit) != made+1 {
		t.Error("a full log stands in the way of a revocation")
	}
	if d.unixMs += 24 * 3_600_000; flood(5000) != 2 || len(d.Audit) != made+1 {
		t.Errorf("a day later the log has grown to %d records, or still refuses", len(d.Audit))
	}
}

func TestTheLogSaysWhereAFloodOfLimitsHasPushedOutTheDaysRecords(t *testing.T) {
	d := auditedDraft(&wire.Directory{}, "root")
	d.Level, d.unixMs = wire.StatedLevel, 1_800_000_000_000
	change := func(namespace string, n int) uint64 {
		d.audit(v1.AuditKind_AUDIT_KIND_LIMIT, namespace, fmt.Sprint("card/", n), "limit from 1 to 2")
		return AuditLog(d.Directory)[len(d.Audit)-1].Id
	}
	change("travel", 0)
	backedUp := &v1.Catalog{Audit: AuditLog(d.Directory)}
	var lastLost uint64
	for n := 1; n < MaxRecordsOfKind+50; n++ {
		if id := change("travel", n); n == 49 {
			lastLost = id
		}
		if n == MaxRecordsOfKind && checkAuditKept(backedUp, &v1.Catalog{Audit: AuditLog(d.Directory)}) != nil {
			t.Error("a gap passes for lost writes")
		}
	}
	log := AuditLog(d.Directory)
	if gap := log[0]; !isGap(gap) || gap.Id != lastLost || gap.Namespace != "travel" || log[1].Subject != "card/50" || len(log) != MaxRecordsOfKind+1 {
		t.Fatalf("record %d was the last to go, and the log of %d begins with %v", lastLost, len(log), log[:2])
	}

	for n := range MaxAuditRecords + 2*maxGaps {
		d.audit(v1.AuditKind_AUDIT_KIND_LIMIT, fmt.Sprint("shop-", n), "card", "limit from 1 to 2")
	}
	ofAll := slices.ContainsFunc(d.Audit, IsGapOfAll)
	if len(d.Audit) > MaxAuditRecords+maxGaps+1 || !ofAll {
		t.Errorf("a flood of namespaces has left %d records; one is a gap for all: %v", len(d.Audit), ofAll)
	}
}
