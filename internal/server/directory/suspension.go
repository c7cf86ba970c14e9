package directory

import (
	"cmp"
	"math"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// A directory that may have lost changes may have lost revocations. So its keys wait for an operator to confirm them.

// IsFirstKey reports whether a key came with some node's certificates.
func IsFirstKey(key *v1.Key) bool { return strings.HasPrefix(key.GetName(), apikey.FirstPrefix) }

// suspendKeys stores the first keys that it suspends.
func (d draft) suspendKeys(spared func(*wire.StoredKey) bool) {
	for _, k := range Keys(d.Directory) {
		if k.Key.GetRevoked() || spared(k) {
			continue
		}
		k = k.CloneVT()
		k.Doubted, k.Key.Suspended = k.Doubted || !k.Key.Suspended, true
		d.Keys = put(d.Keys, d.ofKey, k.Key.Name, k)
		d.extend(d.Directory)
	}
}

// suspendKeysAfterLoss spares the key that has vouched. It also spares the first keys of a cluster that has no other
// operator, as a restore does: whoever has started the nodes has chosen those.
func (d draft) suspendKeysAfterLoss(causes []uint64) {
	// Neither of these takes a confirmation, or shows a task. A standby's keys are copied again, or suspended, as it takes over.
	idle := standby.Follows(d.Origin) || d.Departure.GetState() == standby.Moved
	if len(causes) == 0 || idle {
		return
	}
	hasOperator := slices.ContainsFunc(d.Keys, func(k *wire.StoredKey) bool { return Operates(k.Key) && !IsFirstKey(k.Key) })
	d.suspendKeys(func(k *wire.StoredKey) bool {
		var hash apikey.Hash
		copy(hash[:], k.Hash)
		vouched := func(cause uint64) bool { return replica.VoucherOf(cause) == hash.ID() }
		return slices.ContainsFunc(causes, vouched) || IsFirstKey(k.Key) && !hasOperator
	})
}

// StopsWorkersUntil is when the last key expires that could pay, and still waits to be confirmed after a loss. It is 0 if none waits.
func StopsWorkersUntil(d *wire.Directory) (unixMs int64) {
	for _, k := range d.GetKeys() {
		if k.Doubted && k.Key.Suspended && k.Key.Role >= v1.Role_ROLE_AGENT && !IsFirstKey(k.Key) {
			unixMs = max(unixMs, ExpiryOf(k.Key))
		}
	}
	return unixMs
}

// WorkersExpiries lists in order when the keys expire that could pay.
func WorkersExpiries(d *wire.Directory) (unixMs []int64) {
	for _, k := range d.GetKeys() {
		if !k.Key.Revoked && k.Key.Role >= v1.Role_ROLE_AGENT && k.Key.ExpiresAtMs != 0 {
			unixMs = append(unixMs, k.Key.ExpiresAtMs)
		}
	}
	slices.Sort(unixMs)
	return unixMs
}

// ExpiryOf is the end of time for a key that does not expire.
func ExpiryOf(key *v1.Key) (unixMs int64) { return cmp.Or(key.GetExpiresAtMs(), math.MaxInt64) }
