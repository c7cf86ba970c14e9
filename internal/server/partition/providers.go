package partition

import (
	"cmp"
	"fmt"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/feed"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

// A node's copy of the directory can be any age, so a change of a provider's settings that decides
// what is safe also goes through each partition's log. The partition stores it under
//
//	'p' | namespace | 0 | name  ->  wire.Provider
const providerPrefix = 'p'

// loggedProviders holds the newest settings in the log, for the providers that have any there.
type loggedProviders struct {
	logged           map[chores.Provider]*wire.Provider // nil until it is loaded
	unsavedProviders []*wire.Provider
}

// Settings returns the newest that this replica knows of, or nil. It implements chores.Source.
func (p *Partition) Settings(provider chores.Provider) *v1.SetProviderRequest {
	settings, logged := p.host.DirectorySettings(provider), p.logged[provider]
	if logged == nil {
		return settings
	}
	switch listed := (&wire.Provider{Settings: settings, Generation: p.host.DirectoryGeneration()}); {
	case settings == nil || overtakes(logged, listed):
		return logged.Settings
	case logged.Generation < listed.Generation && wire.Weakens(logged.Settings, settings):
		return wire.StricterOf(settings, logged.Settings) // The directory's recovery may have lost that change.
	}
	return settings
}

func overtakes(a, b *wire.Provider) bool {
	return cmp.Or(cmp.Compare(a.Generation, b.GetGeneration()), cmp.Compare(a.Settings.GetVersion(), b.GetSettings().GetVersion())) > 0
}

func (p *Partition) needsToken(namespace, provider string) bool {
	return p.Settings(chores.Provider{Namespace: namespace, Name: provider}).GetNeedsToken()
}

func (p *Partition) settingsOf(namespace, provider string) *v1.SetProviderRequest {
	return p.Settings(chores.Provider{Namespace: namespace, Name: provider})
}

func (p *Partition) loadProviders() {
	p.logged = map[chores.Provider]*wire.Provider{}
	p.tasks.Env.Store.Scan([]byte{providerPrefix}, []byte{providerPrefix + 1}, func(key, record []byte) bool {
		if string(key) == accounts.StateKey {
			p.accounts.Load(record)
		} else if strings.HasPrefix(string(key), feed.HeadPrefix) {
			p.feeds.Load(record)
		} else if err := p.takeProvider(record); err != nil {
			panic(fmt.Errorf("a provider's settings: %w: %w", storage.ErrDamaged, err))
		}
		return true
	})
	p.unsavedProviders = nil
	p.tasks.Env.Store.(taskstore.KeyedStore).ScanKeys([]byte{taskstore.TaskTag}, []byte{taskstore.TaskTag + 1}, func([]byte) bool {
		p.feeds.NoteFacts()
		return false
	})
}

func (p *Partition) saveProviders(b *storage.Batch) {
	for _, provider := range p.unsavedProviders {
		key := fmt.Appendf(nil, "%c%s\x00%s", providerPrefix, provider.Namespace, provider.Settings.Name)
		b.Put(key, wire.Encode(provider))
	}
	p.unsavedProviders = nil
}

// logProvider judges a command. It logs a repeat too, which costs less than knowing that it is one.
func (p *Partition) logProvider(j *judgement, provider *wire.Provider) *wire.Reply {
	record := wire.Encode(provider)
	if err := p.takeProvider(record); err != nil {
		panic(err)
	}
	j.entry.Providers = append(j.entry.Providers, record)
	return &wire.Reply{}
}

func (p *Partition) foldProviders(records [][]byte) error {
	for _, record := range records {
		if err := p.takeProvider(record); err != nil {
			return err
		}
	}
	return nil
}

// takeProvider keeps a copy of an encoded wire.Provider, unless a later version has overtaken it.
func (p *Partition) takeProvider(record []byte) error {
	provider := &wire.Provider{}
	if err := provider.UnmarshalVT(record); err != nil {
		return err
	}
	name := chores.Provider{Namespace: provider.Namespace, Name: provider.Settings.GetName()}
	if overtakes(provider, p.logged[name]) {
		p.logged[name] = provider
		p.unsavedProviders = append(p.unsavedProviders, provider)
	}
	return nil
}
