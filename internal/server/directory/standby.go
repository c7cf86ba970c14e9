package directory

import (
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// This file joins package standby to the directory's log.

// changesCatalog reports whether a command would change what a standby copies. Only a cluster that serves takes those.
func changesCatalog(c *wire.Command) bool {
	switch c.Kind.(type) {
	case *wire.Command_PutKey, *wire.Command_RevokeKey, *wire.Command_NarrowKey, *wire.Command_ConfirmKey,
		*wire.Command_Op, *wire.Command_WorkerSeen, *wire.Command_SetFeed, *wire.Command_SetRetention, *wire.Command_PutAudit:
		return true
	}
	return false
}

// copyCatalog makes a standby's the same as the first cluster's.
func (d draft) copyCatalog(r *v1.CopyCatalogRequest) *v1.Result {
	if !standby.Follows(d.Origin) {
		return wire.Errorf(connect.CodeFailedPrecondition, "this cluster is not a standby")
	}
	if r.Version <= d.Origin.CatalogVersion {
		return nil
	}
	if err := checkCopy(catalogOf(d.Directory), r); err != nil {
		return wire.Errorf(connect.CodeDataLoss, "%v", err)
	}
	if r.Part == nil || r.Part.Last {
		d.Origin.CatalogVersion, d.Retentions = r.Version, r.Catalog.GetRetentions()
	}
	for _, p := range r.Catalog.GetProviders() {
		provider := StoredProvider(p)
		d.Providers = put(d.Providers, d.ofProvider, nameOf(provider), provider)
		d.extend(d.Directory)
	}
	for _, k := range r.Catalog.GetKeys() {
		d.Keys = put(d.Keys, d.ofKey, k.Key.Name, &wire.StoredKey{Key: k.Key, Hash: k.Hash, Doubted: k.Doubted})
		d.extend(d.Directory)
	}
	if audit := r.Catalog.GetAudit(); r.Part == nil {
		d.Audit = append(d.Audit, audit[copy(d.Audit, audit):]...)
	} else {
		d.Audit = patch(d.Audit, audit, r.Part.AuditPlaces)
	}
	for _, setting := range r.Catalog.GetFeeds() {
		d.setFeed(setting) // The first cluster has kept to the same limit.
	}
	return nil
}

func checkCopy(own *v1.Catalog, r *v1.CopyCatalogRequest) error {
	if r.Part != nil {
		return checkPart(own, r)
	}
	return CheckContinues(own, r.Catalog)
}

// StoredProvider is the directory's form of a catalog's provider.
func StoredProvider(p *v1.CatalogProvider) *wire.Provider {
	provider := &wire.Provider{Namespace: p.Namespace, Settings: p.Settings}
	if p.GetCanCancel() {
		provider.Cancels = wire.Cancels_CANCELS_YES
	} else if p.CanCancel != nil {
		provider.Cancels = wire.Cancels_CANCELS_NO
	}
	return provider
}

func put[Name comparable, T any](list []T, places map[Name]int, name Name, element T) []T {
	if place, known := places[name]; known {
		list[place] = element
		return list
	}
	return append(list, element)
}

func (d draft) depart(r *v1.DepartRequest) *v1.Result {
	if standby.Follows(d.Origin) {
		return wire.Errorf(connect.CodeFailedPrecondition, "this cluster is a standby itself")
	}
	if standby.Depart(d.Directory, r); standby.InDoubt(d.Directory) {
		return wire.Errorf(connect.CodeFailedPrecondition, standby.Doubt)
	}
	return nil
}

func (d draft) arrive(arrival *v1.Arrival) *v1.Result {
	switch {
	case d.Origin == nil:
		return wire.Errorf(connect.CodeFailedPrecondition, "this cluster is not a standby")
	case d.Origin.Arrival != nil:
		return nil
	case d.Origin.CatalogVersion < max(arrival.Number, 1):
		return wire.Errorf(connect.CodeFailedPrecondition, "the standby lacks the first cluster's providers and keys")
	}
	d.Origin.Arrival = arrival
	if arrival.Number == 0 {
		d.suspendKeys(func(k *wire.StoredKey) bool { return k.Key.Name == d.actor })
	}
	return nil
}

// sealingSince is when this replica, as the leader, first saw a switch.
type sealingSince struct {
	number uint64
	at     time.Duration
}

// callOffIfLate lets the cluster serve again if the command of a switch has died, or its standby has.
func (m *Machine) callOffIfLate() {
	d := m.judged.Departure
	if d.GetState() != standby.Sealing || standby.InDoubt(m.judged) {
		return
	}
	if m.sealing.number != d.Number {
		m.sealing = sealingSince{d.Number, m.host.Now()}
	}
	if m.host.Now()-m.sealing.at > time.Duration(d.PauseMs)*time.Millisecond && m.replica.Gathered() == 0 {
		m.propose(&wire.Command{Kind: &wire.Command_Depart{Depart: &v1.DepartRequest{State: standby.CalledOff, Number: d.Number, To: d.To}}})
	}
}
