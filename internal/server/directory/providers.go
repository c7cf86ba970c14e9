package directory

import (
	"fmt"
	"time"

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
	d.Providers = append(d.Providers, &wire.Provider{Namespace: namespace, Settings: asked})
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

func (d draft) setProvider(namespace string, asked *v1.SetProviderRequest) *v1.Result {
	place, known := d.ofProvider[chores.Provider{Namespace: namespace, Name: asked.Name}]
	if !known {
		return d.addProvider(namespace, asked)
	}
	current := heeded(d.Providers[place].Settings)
	// A shorter bound lets "not found" void a claim sooner. A late copy or an old worker must not bring one back.
	if shortens(asked.LateCallBoundMs, current.LateCallBoundMs) && asked.Version != current.Version {
		return wire.Failed(&v1.Error{
			Code: uint32(connect.CodeFailedPrecondition),
			Message: fmt.Sprintf("CONFLICT: provider %q has %s, and this request would give it %s. If that is meant, "+
				"use intentledger provider set, or send version %d", asked.Name, boundWords(current), boundWords(asked), current.Version),
			Refusal: &v1.Refusal{Reason: v1.Reason_REASON_CONFLICT, Version: current.Version},
		})
	}
	asked.Version = current.Version
	if !asked.EqualVT(current) {
		asked.Version++
		d.editProvider(place).Settings = asked
	}
	return providerSet(asked)
}

func providerSet(settings *v1.SetProviderRequest) *v1.Result {
	return &v1.Result{Response: &v1.Result_SetProvider{SetProvider: &v1.SetProviderResponse{Version: settings.Version}}}
}

// shortens takes nil for no bound, which is the longest.
func shortens(asked, current *uint32) bool {
	return asked != nil && (current == nil || *asked < *current)
}

func boundWords(s *v1.SetProviderRequest) string {
	if s.LateCallBoundMs == nil {
		return "no late-call bound"
	}
	return fmt.Sprint("a late-call bound of ", time.Duration(*s.LateCallBoundMs)*time.Millisecond)
}

// heeded corrects settings that format 1 stored. They have no version, and may have a bound of 0,
// with which one miss would free a slot.
func heeded(s *v1.SetProviderRequest) *v1.SetProviderRequest {
	if s.Version != 0 {
		return s
	}
	s = s.CloneVT()
	s.Version = 1
	if s.GetLateCallBoundMs() == 0 {
		s.LateCallBoundMs = nil
	}
	return s
}

// Providers lists a namespace's settings.
func Providers(d *wire.Directory, namespace string) (list []*v1.SetProviderRequest) {
	for _, p := range d.GetProviders() {
		if p.Namespace == namespace {
			list = append(list, heeded(p.Settings))
		}
	}
	return list
}
