package directory

import (
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/wire"
)

// Every node holds the whole directory, so it must stay small. Yet one namespace must not be able to
// keep another from setting its providers. The limits hold in any order of setting, so a restore meets them too.
const (
	OwnProviders    = 100    // Each namespace may set so many.
	SharedProviders = 10_000 // Further ones come out of these, whichever namespace sets them.
	MaxProviders    = 20_000
)

func (d draft) addProvider(namespace string, asked *v1.SetProviderRequest) *v1.Result {
	switch held := d.providersIn[namespace]; {
	case len(d.Providers) >= MaxProviders:
		return wire.Errorf(connect.CodeInvalidArgument, "name: the cluster already has its limit of %d providers", MaxProviders)
	case held >= OwnProviders && d.sharedProviders >= SharedProviders:
		return wire.Errorf(connect.CodeInvalidArgument, "name: the namespace has %d providers. It is sure of %d, and the further %d "+
			"that all namespaces share are taken", held, OwnProviders, SharedProviders)
	}
	asked.Version = 1
	// A leader with an old copy of the directory must not overlook these.
	spreads := len(asked.AccountRules) > 0 || asked.IfUnknown != 0 || asked.IfLeftOut != 0
	d.Providers = append(d.Providers, &wire.Provider{Namespace: namespace, Settings: asked, Spreading: spreads})
	d.extend(d.Directory)
	return providerSet(asked)
}

// editProvider returns a copy that has taken the provider's place.
func (d draft) editProvider(place int) *wire.Provider {
	d.Providers[place] = d.Providers[place].CloneVT()
	return d.Providers[place]
}

func (d draft) noteWorker(seen *wire.Provider) {
	if place, known := d.ofProvider[nameOf(seen)]; known {
		d.editProvider(place).Cancels = seen.Cancels
	}
}

// setProvider replaces a provider's settings. To weaken them takes their current version, so that
// neither a late copy of a request nor an old worker can.
func (d draft) setProvider(namespace string, asked *v1.SetProviderRequest) *v1.Result {
	place, known := d.ofProvider[chores.Provider{Namespace: namespace, Name: asked.Name}]
	ifVersion := asked.IfVersion
	asked.IfVersion = nil
	if !known {
		d.signOrder(nil, asked)
		return d.addProvider(namespace, asked)
	}
	current := Heeded(d.Providers[place].Settings)
	d.signOrder(current, asked)
	if ifVersion != nil && *ifVersion != current.Version {
		return refuseStaleEdit(current, asked)
	}
	weakened := wire.Weakenings(current, asked)
	if len(weakened) == 0 || asked.Version == current.Version {
		d.replaceSettings(place, asked)
		return providerSet(asked)
	}
	// Workers go on after this refusal. If one needs a longer bound, say, it must not run under the shorter.
	kept := wire.StricterOf(current, asked)
	d.replaceSettings(place, kept)
	message := fmt.Sprintf("CONFLICT: this request would weaken provider %q: it would %s. If that is meant, "+
		"use intentledger provider set, or send version %d", asked.Name, strings.Join(weakened, ", and "), kept.Version)
	if kept.Version != current.Version {
		message += ". Only its stricter settings were applied"
	}
	return conflict(message, kept.Version)
}

// signOrder names the key that first set if_unknown. current may be nil. A restore has no actor, and brings the name.
func (d draft) signOrder(current, asked *v1.SetProviderRequest) {
	switch {
	case asked.IfUnknown == v1.IfUnknown_IF_UNKNOWN_UNSPECIFIED:
		asked.OrderedBy = ""
	case asked.IfUnknown == current.GetIfUnknown():
		asked.OrderedBy = current.OrderedBy
	case d.actor != "":
		asked.OrderedBy = d.actor
	}
}

// refuseStaleEdit lets through only a request for what stands, which may be the repeat of the one that set it.
func refuseStaleEdit(current, asked *v1.SetProviderRequest) *v1.Result {
	asked.Version = current.Version
	if asked.EqualVT(current) {
		return providerSet(current)
	}
	return conflict(fmt.Sprintf("CONFLICT: provider %q has changed since it was read, and is at version %d", asked.Name, current.Version), current.Version)
}

func conflict(message string, version uint64) *v1.Result {
	return wire.Failed(&v1.Error{
		Code:    uint32(connect.CodeFailedPrecondition),
		Message: message,
		Refusal: &v1.Refusal{Reason: v1.Reason_REASON_CONFLICT, Version: version},
	})
}

// replaceSettings stores next if it differs from what stands, and gives it its version.
func (d draft) replaceSettings(place int, next *v1.SetProviderRequest) {
	current := Heeded(d.Providers[place].Settings)
	next.Version = current.Version
	if next.EqualVT(current) {
		return
	}
	next.Version++
	provider := d.editProvider(place)
	provider.Settings = next
	if wire.Weakens(current, next) || wire.Weakens(next, current) {
		provider.Spreading = true
	}
}

// toSpread returns what every partition must log before a command is answered, or nil. It is the same
// for a repeat of a SetProvider as for the first copy, whose node may have died.
func (d draft) toSpread(c *wire.Command) *wire.Provider {
	place, known := d.ofProvider[chores.Provider{Namespace: c.Namespace, Name: c.GetOp().GetSetProvider().GetName()}]
	if !known || !d.Providers[place].Spreading {
		return nil
	}
	return &wire.Provider{Namespace: c.Namespace, Settings: d.Providers[place].Settings.CloneVT(), Generation: d.Generation}
}

// noteSpread lets later repeats of a SetProvider be answered without the partitions.
func (d draft) noteSpread(spread *wire.Provider) {
	place, known := d.ofProvider[nameOf(spread)]
	if known && d.Generation == spread.Generation && d.Providers[place].Settings.Version == spread.Settings.Version {
		d.editProvider(place).Spreading = false
	}
}

func providerSet(settings *v1.SetProviderRequest) *v1.Result {
	return &v1.Result{Response: &v1.Result_SetProvider{SetProvider: &v1.SetProviderResponse{Version: settings.Version}}}
}

// Heeded corrects settings that format 1 stored. They have no version, and may have a bound of 0,
// with which one miss would free a slot. A leader of level 1 also stores the condition of a request.
func Heeded(s *v1.SetProviderRequest) *v1.SetProviderRequest {
	if s.Version != 0 && s.IfVersion == nil {
		return s
	}
	s = s.CloneVT()
	s.Version, s.IfVersion = max(s.Version, 1), nil
	if s.GetLateCallBoundMs() == 0 {
		s.LateCallBoundMs = nil
	}
	return s
}

// Providers lists a namespace's settings.
func Providers(d *wire.Directory, namespace string) (list []*v1.SetProviderRequest) {
	for _, p := range d.GetProviders() {
		if p.Namespace == namespace {
			list = append(list, Heeded(p.Settings))
		}
	}
	return list
}
