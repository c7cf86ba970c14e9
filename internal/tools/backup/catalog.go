package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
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
		return client.Backup.ReadCatalog(ctx, c.catalogRequest())
	})
	if err != nil {
		return err
	}
	if response.Version != c.catalog.version {
		c.learn(response.Routes.GetMembers())
	}
	return c.noteCatalog(response, asked)
}

// catalogRequest also tells the node of the backup's time, for its metrics.
func (c *copier) catalogRequest() *v1.ReadCatalogRequest {
	request := &v1.ReadCatalogRequest{Cluster: c.id}
	if !c.forStandby && c.folder != nil && !c.folder.Manifest().Time.IsZero() {
		request.BackupUnixMs = c.folder.Manifest().Time.UnixMilli()
	}
	return request
}

// announce tells a node of a finished backup's time. If none hears it, an alert says that the backup is stale, which is safe.
func (c *copier) announce(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, writePatience)
	defer cancel()
	_, _ = call(ctx, c.cluster, directory.Group, func(ctx context.Context, client *apiclient.Client) (*v1.ReadCatalogResponse, error) {
		return client.Backup.ReadCatalog(ctx, c.catalogRequest())
	})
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
	// A cluster that the ledger has left shows no catalog.
	if err := directory.CheckContinues(c.catalog.content, response.Catalog); err != nil && response.Catalog != nil {
		return connect.NewError(connect.CodeDataLoss, err.Error())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.catalog = catalogCopy{content: response.Catalog, version: response.Version, level: response.Level, time: asked, departure: response.Departure}
	return nil
}
