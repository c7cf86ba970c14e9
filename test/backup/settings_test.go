package backup

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster"
)

var settingsSeeds = flag.Uint64("settings-seeds", 2, "how many seeds TestKeysAndSettingsLastThroughEveryWayOfCopying runs")

var oneSecureNode = localcluster.Options{Nodes: 1, Partitions: 2, Secure: true}

// sibling starts an empty node under the same authority, with the same first key.
func (s *site) sibling() *site {
	o := oneSecureNode
	o.Empty, o.Dir = true, s.t.TempDir()
	must(s.t, os.CopyFS(filepath.Join(o.Dir, "certs"), os.DirFS(filepath.Dir(s.creds.CAFile))))
	return newSite(s.t, o)
}

func (s *site) secureStandby() *site {
	second := s.sibling()
	second.standby("init", s, "--replicas", "1", "--partitions", "2").want(0)
	return second
}

// readsTasks reports whether a key gets a partition's histories.
func (s *site) readsTasks(secret string) bool {
	api, err := apiclient.New(s.Nodes[0].Addr, apiclient.Credentials{Key: secret, CAFile: s.creds.CAFile})
	must(s.t, err)
	defer api.Close()
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	_, err = api.Backup.ReadTasks(ctx, &v1.ReadTasksRequest{Partition: 1})
	return err == nil
}

// settings reads the keys and settings, by subject.
func (s *site) settings() map[string]string {
	all, catalog := map[string]string{}, read(s.t, s.api.Backup.ReadCatalog, &v1.ReadCatalogRequest{}).Catalog
	for _, k := range catalog.Keys {
		if !strings.HasPrefix(k.Key.Name, apikey.FirstPrefix) {
			all["revoked "+k.Key.Name], all["expiry "+k.Key.Name] = fmt.Sprint(k.Key.Revoked), fmt.Sprint(k.Key.ExpiresAtMs)
		}
	}
	for _, p := range catalog.Providers {
		all["bound "+p.Settings.Name] = fmt.Sprint(p.Settings.GetLateCallBoundMs())
	}
	for _, r := range catalog.Retentions {
		all["retention"] = fmt.Sprint(r.Retention.PeriodMs)
	}
	for _, f := range catalog.Feeds {
		all["feed"] = fmt.Sprint(f.KeepMs)
	}
	return all
}

// An operator changes keys and settings at random, and notes what has been acknowledged.
type operator struct {
	*site
	dice     *rand.Rand
	versions []settingsVersion // Since the ledger came to this cluster.
	secrets  map[string]string
	revoked  []string
}

type settingsVersion struct {
	settings     map[string]string
	acknowledged time.Time
}

func (o *operator) latest() map[string]string { return o.versions[len(o.versions)-1].settings }

func (o *operator) note(subjectsAndValues ...any) {
	next := maps.Clone(o.latest())
	for pair := range slices.Chunk(subjectsAndValues, 2) {
		next[fmt.Sprint(pair[0])] = fmt.Sprint(pair[1])
	}
	o.versions = append(o.versions, settingsVersion{next, time.Now()})
}

func (o *operator) createKey() string {
	name, expiry := fmt.Sprint("key-", len(o.secrets)), time.Now().AddDate(1, 0, 0).UnixMilli()
	o.secrets[name] = read(o.t, o.api.Admin.CreateKey, &v1.CreateKeyRequest{
		Name: name, Namespace: "*", Role: v1.Role_ROLE_OPERATOR, ExpiresAtMs: expiry,
		Scope: &v1.Scope{Rights: []*v1.Right{{Action: v1.Action_ACTION_BACKUP}}},
	}).Secret
	o.note("revoked "+name, false, "expiry "+name, expiry)
	return name
}

// oldestKey is one that is not revoked.
func (o *operator) oldestKey() string {
	for _, name := range names("key", len(o.secrets)) {
		if o.latest()["revoked "+name] == "false" {
			return name
		}
	}
	return o.createKey()
}

// change makes a change of each kind, in any order.
func (o *operator) change() {
	const hourMs = 3_600_000
	changes := []func(hours int){
		func(int) { o.createKey() },
		func(int) {
			name := o.oldestKey()
			read(o.t, o.api.Admin.RevokeKey, &v1.RevokeKeyRequest{Name: name})
			o.revoked = append(o.revoked, name)
			o.note("revoked "+name, true)
		},
		func(hours int) {
			name, expiry := o.oldestKey(), int64(0)
			_, err := fmt.Sscan(o.latest()["expiry "+name], &expiry)
			must(o.t, err)
			expiry -= int64(hours)
			read(o.t, o.api.Admin.NarrowKey, &v1.NarrowKeyRequest{Name: name, ExpiresAtMs: expiry})
			o.note("expiry "+name, expiry)
		},
		func(hours int) {
			name := fmt.Sprint("inn-", o.dice.IntN(4))
			o.start("provider set", name, "--late-call-bound", fmt.Sprint(hours, "h")).want(0)
			o.note("bound "+name, hours*hourMs)
		},
		func(hours int) {
			version, period := read(o.t, o.api.Review.GetRetention, &v1.GetRetentionRequest{}).Version, uint64(hours*hourMs)
			read(o.t, o.api.Review.SetRetention, &v1.SetRetentionRequest{Retention: &v1.Retention{PeriodMs: period}, Version: version})
			o.note("retention", period)
		},
		func(hours int) {
			o.start("feed", "--keep", fmt.Sprint(hours, "h")).want(0)
			o.note("feed", hours*hourMs)
		},
	}
	for _, i := range o.dice.Perm(len(changes)) {
		changes[i](1 + o.dice.IntN(20))
	}
}

// arrive checks a copy, which must have all that was acknowledged before a time. The operator then goes on there.
func (o *operator) arrive(at *site, wholeBefore time.Time) {
	found, oldest := at.settings(), 0
	for i, v := range o.versions {
		if v.acknowledged.Before(wholeBefore) {
			oldest = i
		}
	}
	if !slices.ContainsFunc(o.versions[oldest:], func(v settingsVersion) bool { return maps.Equal(v.settings, found) }) {
		o.t.Errorf("the copy has\n%v, and before its time there was\n%v", found, o.versions[oldest].settings)
	}
	for _, name := range o.revoked {
		if at.readsTasks(o.secrets[name]) || o.Nodes[0].Running() && o.readsTasks(o.secrets[name]) {
			o.t.Errorf("%s was revoked, and works", name)
		}
	}
	if at.Cluster != o.Cluster {
		o.Stop()
	}
	o.site, o.versions, o.revoked = at, []settingsVersion{{settings: found}}, nil
	o.start("key confirm", "--all").want(0)
	o.releaseHold()
	secret := o.secrets[o.oldestKey()]
	until(o.t, "a confirmed key works", func() bool { return o.readsTasks(secret) })
}

func (o *operator) restoreFrom(dir string) *site {
	restored := o.sibling()
	restored.start("restore", "--from", dir, "--unsigned", "--replicas", "1", "--partitions", "2").want(0)
	return restored
}

func (o *operator) promote(second *site) (*site, time.Time) {
	o.onAll((*localcluster.Node).Kill)
	second.start("standby promote", "--accept-data-loss").want(0)
	return second, time.UnixMilli(second.status().Origin.Arrival.WholeBeforeMs)
}

// Each of these returns the copy, and the time before which that must have every change.
var waysOfCopying = map[string]func(o *operator) (*site, time.Time){
	"a backup": func(o *operator) (*site, time.Time) {
		dir := o.t.TempDir()
		o.backUp(dir)
		follow := o.start("backup", "--to", dir, "--follow")
		o.change()
		follow.kill()
		return o.restoreFrom(dir), timeOf(o.t, dir)
	},
	"a salvage": func(o *operator) (*site, time.Time) {
		o.onAll((*localcluster.Node).Kill)
		dir, done := salvage(o.t, o.folders()...)
		done.want(0)
		return o.restoreFrom(dir), time.Now()
	},
	"a salvage of an old folder and a new backup": func(o *operator) (*site, time.Time) {
		old, backup := o.coldCopy(), o.t.TempDir()
		o.change()
		o.backUp(backup)
		dir, done := salvage(o.t, old, backup)
		done.want(0)
		return o.restoreFrom(dir), time.Now()
	},
	"a switch": func(o *operator) (*site, time.Time) {
		second := o.secureStandby()
		o.change()
		o.createKey()
		second.standby("switch", o.site, "--max-pause", "1m").want(0)
		first := o.site
		o.site = second
		o.change()
		o.site = first
		return second, time.Now()
	},
	"a promotion": func(o *operator) (*site, time.Time) {
		second := o.secureStandby()
		second.standby("follow", o.site)
		second.awaitCopy()
		o.change()
		for end := time.Now().Add(time.Duration(500+o.dice.IntN(500)) * time.Millisecond); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			name := fmt.Sprint("guesthouse-", len(o.latest()))
			read(o.t, o.api.Ledger.SetProvider, &v1.SetProviderRequest{Name: name})
			o.note("bound "+name, 0)
		}
		return o.promote(second)
	},
	"a promotion after the first cluster has gone back": func(o *operator) (*site, time.Time) {
		second, old := o.secureStandby(), o.coldCopy()
		follow := second.standby("follow", o.site)
		o.change()
		o.mustBook(fmt.Sprint("trip-", o.dice.Int()), 10)
		second.awaitCopy()
		follow.kill()
		o.putBack(old)
		second.standby("follow", o.site).want(1, "has lost writes")
		return o.promote(second)
	},
	"a folder that is put back": func(o *operator) (*site, time.Time) {
		copiedAt, old := time.Now(), o.coldCopy()
		o.change()
		o.putBack(old)
		return o.site, copiedAt
	},
}

func TestKeysAndSettingsLastThroughEveryWayOfCopying(t *testing.T) {
	t.Parallel()
	for seed := range *settingsSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &operator{site: newSite(t, oneSecureNode), dice: rand.New(rand.NewPCG(seed, 0)), secrets: map[string]string{}}
			o.versions = []settingsVersion{{settings: o.settings()}}
			ways := slices.Sorted(maps.Keys(waysOfCopying))
			for _, i := range o.dice.Perm(len(ways)) {
				t.Log(ways[i])
				o.createKey()
				o.change()
				o.arrive(waysOfCopying[ways[i]](o))
			}
		})
	}
}

func TestARestoreKeepsThatAProvidersWorkersCanCancel(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, oneNode), t.TempDir()
	canCancel := func(s *site) bool {
		return read(t, s.api.Backup.ReadCatalog, &v1.ReadCatalogRequest{}).Catalog.Providers[0].GetCanCancel()
	}
	until(t, "the worker is known", func() bool {
		read(t, old.api.Ledger.PollChores, &v1.PollChoresRequest{Provider: "hotel"})
		return canCancel(old)
	})
	old.backUp(dir)
	if !canCancel(restore(t, dir, oneNode, "--replicas", "1")) {
		t.Error("the restored cluster has forgotten it")
	}
}
