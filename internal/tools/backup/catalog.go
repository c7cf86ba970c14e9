package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/standby"
	"intentledger/internal/tools/apiclient"
)

// A catalogCopy is the newest catalog that a copier knows, and when it asked for that.
type catalogCopy struct {
	content   *v1.Catalog
	version   uint64
	level     uint32
	time      time.Time
	departure *v1.Departure
}

// readCatalog always reads all of it, since disks that were put back can give a version to other contents.
func (c *copier) readCatalog(ctx context.Context) error {
	var asked time.Time
	response, err := call(ctx, c.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.ReadCatalogResponse, error) {
		asked = time.Now()
		return client.Backup.ReadCatalog(ctx, &v1.ReadCatalogRequest{Cluster: c.id})
	})
	if err != nil {
		return err
	}
	if response.Version != c.catalog.version {
		c.learn(response.Routes.GetMembers())
	}
	return c.noteCatalog(response, asked)
}

func (c *copier) noteCatalog(response *v1.ReadCatalogResponse, asked time.Time) error {
	if d := response.Departure; d.GetState() == standby.Moved && !c.forStandby {
		return fmt.Errorf("%s. Back that cluster up, to a new folder", standby.WhereTo(d.To))
	}
	if standby.Follows(response.Origin) {
		return errors.New("that cluster is a standby; copy from the one that serves")
	}
	if response.Version < c.catalog.version {
		return connect.NewError(connect.CodeDataLoss, "the directory is older than the backup's copy")
	}
	if err := checkLevel(response.Level); err != nil {
		return err
	}
	if err := checkKeysKept(c.catalog.content, response.Catalog); err != nil {
		return err
	}
	if err := checkProvidersKept(c.catalog.content, response.Catalog); err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.catalog = catalogCopy{content: response.Catalog, version: response.Version, level: response.Level, time: stamp(asked), departure: response.Departure}
	return nil
}

// checkKeysKept rests on this: a key is never removed or replaced, and its revocation is never undone.
func checkKeysKept(before, now *v1.Catalog) error {
	keys := map[string]*v1.CatalogKey{}
	for _, k := range now.GetKeys() {
		keys[k.Key.GetName()] = k
	}
	for _, old := range before.GetKeys() {
		switch k := keys[old.Key.GetName()]; {
		case !bytes.Equal(k.GetHash(), old.Hash):
			return connect.Errorf(connect.CodeDataLoss, "the directory lacks the key %q", old.Key.GetName())
		case old.Key.GetRevoked() && !k.GetKey().GetRevoked():
			return connect.Errorf(connect.CodeDataLoss, "the directory lacks the revocation of the key %q", old.Key.GetName())
		}
	}
	return nil
}

// checkProvidersKept rests on this: a provider is never removed, and each change raises its version.
func checkProvidersKept(before, now *v1.Catalog) error {
	nameOf := func(p *v1.CatalogProvider) chores.Provider {
		return chores.Provider{Namespace: p.Namespace, Name: p.Settings.GetName()}
	}
	providers := map[chores.Provider]*v1.SetProviderRequest{}
	for _, p := range now.GetProviders() {
		providers[nameOf(p)] = directory.Heeded(p.Settings)
	}
	for _, old := range before.GetProviders() {
		if settings := providers[nameOf(old)]; settings.GetVersion() <= old.Settings.GetVersion() && !settings.EqualVT(directory.Heeded(old.Settings)) {
			return connect.Errorf(connect.CodeDataLoss, "the directory lacks version %d of provider %q in namespace %q",
				old.Settings.GetVersion(), old.Settings.GetName(), old.Namespace)
		}
	}
	return nil
}
