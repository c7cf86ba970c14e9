package directory

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/rights"
)

// CheckContinues fails if a catalog lacks a change that an earlier one had. It goes by their contents, since a recovery
// skips to a higher version, and disks that were put back can use a version again.
func CheckContinues(before, now *v1.Catalog) error {
	return cmp.Or(checkKeysKept(before, now), checkProvidersKept(before, now), checkRetentionsKept(before, now), checkAuditKept(before, now))
}

// checkKeysKept rests on this: a key is never removed or replaced, and no revocation or narrowing is ever undone.
func checkKeysKept(before, now *v1.Catalog) error {
	keys := map[string]*v1.CatalogKey{}
	for _, k := range now.GetKeys() {
		keys[k.Key.GetName()] = k
	}
	for _, old := range before.GetKeys() {
		switch k := keys[old.Key.GetName()]; {
		case !bytes.Equal(k.GetHash(), old.Hash):
			return fmt.Errorf("the directory lacks the key %q", old.Key.GetName())
		case old.Key.GetRevoked() && !k.GetKey().GetRevoked():
			return fmt.Errorf("the directory lacks the revocation of the key %q", old.Key.GetName())
		case isWider(k.GetKey(), old.Key):
			return fmt.Errorf("the directory lacks a narrowing of the key %q", old.Key.GetName())
		}
	}
	return nil
}

func isWider(key, was *v1.Key) bool {
	return !rights.Intersect(was.GetScope(), key.GetScope()).EqualVT(key.GetScope()) || EarlierExpiry(key.GetExpiresAtMs(), was.GetExpiresAtMs()) != key.GetExpiresAtMs()
}

func nameInCatalog(p *v1.CatalogProvider) chores.Provider {
	return chores.Provider{Namespace: p.Namespace, Name: p.Settings.GetName()}
}

// checkProvidersKept rests on this: a provider is never removed, and each change raises its version.
func checkProvidersKept(before, now *v1.Catalog) error {
	providers := map[chores.Provider]*v1.SetProviderRequest{}
	for _, p := range now.GetProviders() {
		providers[nameInCatalog(p)] = Heeded(p.Settings)
	}
	for _, old := range before.GetProviders() {
		if settings := providers[nameInCatalog(old)]; settings.GetVersion() <= old.Settings.GetVersion() && !settings.EqualVT(Heeded(old.Settings)) {
			return fmt.Errorf("the directory lacks version %d of provider %q in namespace %q",
				old.Settings.GetVersion(), old.Settings.GetName(), old.Namespace)
		}
	}
	return nil
}

// checkRetentionsKept rests on the same.
func checkRetentionsKept(before, now *v1.Catalog) error {
	retentions := map[string]*v1.StoredRetention{}
	for _, r := range now.GetRetentions() {
		retentions[r.Namespace] = r
	}
	for _, old := range before.GetRetentions() {
		if r := retentions[old.Namespace]; r.GetVersion() <= old.Version && !r.EqualVT(old) {
			return fmt.Errorf("the directory lacks version %d of the retention of namespace %q", old.Version, old.Namespace)
		}
	}
	return nil
}

// checkAuditKept covers the changes that have no version, such as a key's suspension. The newest record stays until
// later ones push it out, and its id is then not used again.
func checkAuditKept(before, now *v1.Catalog) error {
	if len(before.GetAudit()) == 0 {
		return nil
	}
	newest := before.Audit[len(before.Audit)-1]
	isSame := func(r *v1.AuditRecord) bool { // A recovery may have given it another id.
		return r.AtMs == newest.AtMs && r.Namespace == newest.Namespace && r.Subject == newest.Subject && r.Change == newest.Change
	}
	next := slices.IndexFunc(now.GetAudit(), func(r *v1.AuditRecord) bool { return r.Id >= newest.Id && !isGap(r) })
	if next >= 0 && now.Audit[next].Id > newest.Id && mayHavePushedOut(now.Audit, newest) || slices.ContainsFunc(now.GetAudit(), isSame) {
		return nil
	}
	return fmt.Errorf("the directory lacks the change of %q at %s: %s", newest.Subject, TimeInWords(newest.AtMs), newest.Change)
}
