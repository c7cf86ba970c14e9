package directory

import (
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// findProvider is nil for one that has not been set.
func findProvider(d *wire.Directory, namespace, name string) *wire.Provider {
	i := slices.IndexFunc(d.Providers, func(p *wire.Provider) bool { return p.Namespace == namespace && p.Settings.Name == name })
	if i < 0 {
		return nil
	}
	return d.Providers[i]
}

func setProvider(d *wire.Directory, namespace string, asked *v1.SetProviderRequest) *v1.Result {
	p := findProvider(d, namespace, asked.Name)
	if p == nil {
		if len(d.Providers) >= MaxProviders {
			return wire.Errorf(connect.CodeInvalidArgument, "name: the cluster already has its limit of %d providers", MaxProviders)
		}
		asked.Version = 1
		d.Providers = append(d.Providers, &wire.Provider{Namespace: namespace, Settings: asked})
		return providerSet(asked)
	}
	current := heeded(p.Settings)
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
		p.Settings = asked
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
