package directory

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

// MaxKeys keeps the directory, which every node holds, small.
const MaxKeys = 10_000

// ClusterNamespace is the namespace of a key that administers or monitors the whole cluster.
const ClusterNamespace = "*"

// FirstKeysLevel is the first at which the directory lists the members' first keys.
const FirstKeysLevel = 2

func (d draft) putKey(key *wire.StoredKey) *v1.Result {
	switch i, known := d.ofKey[key.Key.GetName()]; {
	case known && !bytes.Equal(d.Keys[i].Hash, key.Hash):
		return wire.Errorf(connect.CodeAlreadyExists, "a key named %q exists, or once did", key.Key.GetName())
	case known: // a repeat, which must not undo a revocation
	case len(d.Keys) >= MaxKeys:
		return wire.Errorf(connect.CodeInvalidArgument, "the cluster already has its limit of %d keys", MaxKeys)
	default:
		d.Keys = append(d.Keys, key)
		d.extend(d.Directory)
		d.auditKey(key.Key, "created with the "+rights.RoleName(key.Key.GetRole())+" role; it may "+limitsInWords(key.Key))
	}
	return nil
}

// revokeKey may also suspend the keys that descend from the named one, since whoever misused it could have made them.
// It spares the key of the operator who asks, and those that descend from that.
func (d draft) revokeKey(name string, suspendsDescendants bool, actor string) *v1.Result {
	i, known := d.ofKey[name]
	if !known {
		return wire.Errorf(connect.CodeNotFound, "there is no key named %q", name)
	}
	before := slices.Clone(d.Keys)
	if suspendsDescendants {
		for _, key := range Descendants(before, name, actor) {
			d.editKey(d.ofKey[key.Name]).Suspended = true
		}
	}
	// Before any member has named its first key, the directory cannot tell which keys operate the cluster.
	if refusal := CheckRevocation(Keys(d.Directory), name); refusal != nil && len(d.FirstKeys) > 0 {
		d.Keys = before
		return wire.Failed(refusal)
	}
	revoked := d.editKey(i)
	revoked.Revoked, revoked.Suspended, d.Keys[i].Doubted = true, false, false
	for place, was := range before {
		switch key := d.Keys[place].Key; {
		case key.GetRevoked() && !was.Key.GetRevoked():
			d.auditKey(key, "revoked")
		case key.GetSuspended() && !was.Key.GetSuspended():
			d.auditKey(key, "suspended, because "+name+" was revoked")
		}
	}
	return nil
}

// narrowKey never widens one. So a late copy of a request does no harm, and two histories of a key can be merged.
func (d draft) narrowKey(r *v1.NarrowKeyRequest) *v1.Result {
	i, known := d.ofKey[r.Name]
	if !known {
		return wire.Errorf(connect.CodeNotFound, "there is no key named %q", r.Name)
	}
	was := d.Keys[i].Key
	next := was.CloneVT()
	keepStricter(next, &v1.Key{Scope: r.Scope, ExpiresAtMs: r.ExpiresAtMs})
	if r.Scope != nil && !r.Scope.EqualVT(next.Scope) || r.ExpiresAtMs != 0 && r.ExpiresAtMs != next.ExpiresAtMs {
		return wire.Errorf(connect.CodeFailedPrecondition, "the key %q may %s, and can only lose rights and time; make a new key to give it more",
			r.Name, limitsInWords(was))
	}
	if next.EqualVT(was) {
		return nil
	}
	if refusal := CheckRevocation(Keys(d.Directory), r.Name); refusal != nil {
		return wire.Failed(refusal)
	}
	if refusal := d.refuseFlood(v1.AuditKind_AUDIT_KIND_KEY, was.Namespace); refusal != nil {
		return refusal
	}
	d.Keys[i] = &wire.StoredKey{Key: next, Hash: d.Keys[i].Hash, Doubted: d.Keys[i].Doubted}
	d.auditKey(next, "narrowed; it may "+limitsInWords(next))
	return nil
}

// keepStricter leaves a key with no more than another version of it has.
func keepStricter(key, other *v1.Key) {
	key.Revoked = key.Revoked || other.Revoked
	key.Suspended = !key.Revoked && (key.Suspended || other.Suspended)
	key.Scope, key.ExpiresAtMs = rights.Intersect(key.Scope, other.Scope), EarlierExpiry(key.ExpiresAtMs, other.ExpiresAtMs)
}

// EarlierExpiry takes 0 for never.
func EarlierExpiry(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// TimeInWords writes Unix time in UTC.
func TimeInWords(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }

func limitsInWords(key *v1.Key) string {
	if key.GetExpiresAtMs() == 0 {
		return rights.Words(key.GetScope())
	}
	return rights.Words(key.Scope) + " until " + TimeInWords(key.ExpiresAtMs)
}

func (d draft) auditKey(key *v1.Key, change string) {
	d.audit(v1.AuditKind_AUDIT_KIND_KEY, key.GetNamespace(), key.GetName(), change)
}

func (d draft) confirmKey(name string) *v1.Result {
	i, known := d.ofKey[name]
	switch {
	case !known: // A first key is stored only once it is suspended or revoked.
	case d.Keys[i].Key.Revoked:
		return wire.Errorf(connect.CodeFailedPrecondition, "the key %q has been revoked, which cannot be undone", name)
	case d.Keys[i].Key.Suspended:
		if refusal := d.refuseFlood(v1.AuditKind_AUDIT_KIND_KEY, d.Keys[i].Key.Namespace); refusal != nil {
			return refusal
		}
		d.editKey(i).Suspended = false
		d.Keys[i].Doubted = false
		d.auditKey(d.Keys[i].Key, "confirmed")
	}
	return nil
}

func (d draft) editKey(i int) *v1.Key {
	d.Keys[i] = d.Keys[i].CloneVT()
	return d.Keys[i].Key
}

// Descendants lists the unrevoked keys that the named one made, or that those made in turn.
// It leaves out the spared key and its own descendants.
func Descendants(all []*wire.StoredKey, name, spared string) (keys []*v1.Key) {
	madeBy := map[string][]*v1.Key{}
	for _, k := range all {
		if k.Key.Name != spared {
			madeBy[k.Key.MadeBy] = append(madeBy[k.Key.MadeBy], k.Key)
		}
	}
	keys = madeBy[name]
	delete(madeBy, name)
	for i := 0; i < len(keys); i++ {
		keys = append(keys, madeBy[keys[i].Name]...)
		delete(madeBy, keys[i].Name)
	}
	return slices.DeleteFunc(keys, (*v1.Key).GetRevoked)
}

// Operates reports whether a key can administer the whole cluster, now and for good.
func Operates(key *v1.Key) bool {
	operator := key.Role == v1.Role_ROLE_OPERATOR && key.Namespace == ClusterNamespace
	return operator && !key.Revoked && !key.Suspended && key.Scope == nil && key.ExpiresAtMs == 0
}

// CheckRevocation refuses that of the last key that operates the cluster. all must hold the named key.
func CheckRevocation(all []*wire.StoredKey, name string) *v1.Error {
	operators := slices.DeleteFunc(slices.Clone(all), func(k *wire.StoredKey) bool { return !Operates(k.Key) })
	if len(operators) != 1 || operators[0].Key.Name != name {
		return nil
	}
	return wire.Errorf(connect.CodeFailedPrecondition,
		"%q is the last key that operates the cluster, apart from any that have a scope, expire, or are suspended or would be; "+
			"first create another operator's key in the namespace %q, and revoke with that", name, ClusterNamespace).GetError()
}

// FirstKey is the key whose hash came with a node's certificates.
func FirstKey(hash apikey.Hash) *wire.StoredKey {
	return &wire.StoredKey{
		Key:  &v1.Key{Name: apikey.FirstName(hash), Namespace: ClusterNamespace, Role: v1.Role_ROLE_OPERATOR},
		Hash: hash[:],
	}
}

// Keys returns a new list of the first keys that present members honour, and of the other stored keys.
func Keys(d *wire.Directory) []*wire.StoredKey {
	keys, honoured := slices.Clone(d.GetKeys()), map[string]bool{}
	for _, use := range d.GetFirstKeys() {
		if slices.ContainsFunc(use.Members, func(id uint64) bool { return !d.Members[id-1].Removed }) {
			keys, honoured[string(use.Hash)] = WithKey(keys, FirstKey(apikey.Hash(use.Hash))), true
		}
	}
	return slices.DeleteFunc(keys, func(k *wire.StoredKey) bool { return IsFirstKey(k.Key) && !k.Key.Revoked && !honoured[string(k.Hash)] })
}

// WithKey adds a key to a list, unless that has an entry for its secret.
func WithKey(keys []*wire.StoredKey, key *wire.StoredKey) []*wire.StoredKey {
	if slices.ContainsFunc(keys, func(k *wire.StoredKey) bool { return bytes.Equal(k.Hash, key.Hash) }) {
		return keys
	}
	return append(keys, key)
}

// noteFirstKey replaces the first key that a member had before, if any.
func (d draft) noteFirstKey(first *wire.FirstKey) {
	isKey := func(use *wire.FirstKeyUse) bool { return bytes.Equal(use.Hash, first.Hash) }
	if !slices.ContainsFunc(d.FirstKeys, isKey) {
		d.FirstKeys = append(d.FirstKeys, &wire.FirstKeyUse{Hash: first.Hash})
	}
	for _, use := range d.FirstKeys {
		switch at := slices.Index(use.Members, first.Member); {
		case isKey(use) && at < 0:
			use.Members = append(use.Members, first.Member)
		case !isKey(use) && at >= 0:
			use.Members = slices.Delete(use.Members, at, at+1)
		}
	}
	d.FirstKeys = slices.DeleteFunc(d.FirstKeys, func(use *wire.FirstKeyUse) bool { return len(use.Members) == 0 })
}
