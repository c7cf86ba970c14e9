package backup

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/common/certs"
)

// newSigner returns one for the cluster "c", and the file of its new authority.
func newSigner(t *testing.T) (*signer, string) {
	caFile := filepath.Join(t.TempDir(), certs.CAFile)
	return signerAt(t, "a.invalid", caFile), caFile
}

func authorityOf(t *testing.T, caFile string) *certs.Authority {
	authority, err := certs.OpenAuthority(filepath.Dir(caFile))
	must(t, err)
	return authority
}

func signerAt(t *testing.T, host, caFile string) *signer {
	dir, err := authorityOf(t, caFile).IssueNode(host)
	must(t, err)
	node, err := certs.LoadNode(dir)
	must(t, err)
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	endorsement, err := node.Endorse("c", public)
	must(t, err)
	return &signer{private, endorsement}
}

func TestAForgeryWithRightChecksumsIsNoticed(t *testing.T) {
	t.Parallel()
	stranger, _ := newSigner(t)
	// rewrite changes a manifest, and keeps its signature.
	rewrite := func(f *Folder, edit func(*Manifest)) {
		m := f.Manifest().clone()
		edit(&m)
		f.manifest.Store(&m)
	}
	for name, c := range map[string]struct {
		forge func(f *Folder, caFile string)
		says  string
	}{
		"nothing":         {func(*Folder, string) {}, ""},
		"a dropped file":  {func(f *Folder, _ string) { rewrite(f, func(m *Manifest) { m.Files = nil }) }, "changed since it was signed"},
		"no signature":    {func(f *Folder, _ string) { rewrite(f, func(m *Manifest) { m.Signature = nil }) }, "not signed"},
		"another cluster": {func(f *Folder, _ string) { must(t, f.update(func(m *Manifest) { m.Cluster = "d" })) }, "cannot be trusted"},
		"another authority": {func(f *Folder, _ string) {
			f.signer = stranger
			must(t, f.update(func(*Manifest) {}))
		}, "another authority"},
		"a key that was not endorsed": {func(f *Folder, _ string) {
			f.signer.key, f.signer.endorsement.Key = stranger.key, stranger.endorsement.Key
			must(t, f.update(func(*Manifest) {}))
		}, "cannot be trusted"},
		"a revoked node": {func(_ *Folder, caFile string) { must(t, authorityOf(t, caFile).Revoke("a.invalid")) }, "has been revoked"},
	} {
		f, caFile := signedFolder(t)
		c.forge(f, caFile)
		if err := f.Verify(caFile); (err == nil) != (c.says == "") || err != nil && !strings.Contains(err.Error(), c.says) {
			t.Errorf("with %s the check says: %v", name, err)
		}
	}
}

func TestALaterRunDoesNotVouchForARevokedNode(t *testing.T) {
	t.Parallel()
	for revoked, refused := range map[string]bool{"a.invalid": true, "b.invalid": true, "c.invalid": true, "idle.invalid": false} {
		f, caFile := signedFolder(t)
		signerAt(t, "idle.invalid", caFile)
		b, c := signerAt(t, "b.invalid", caFile), signerAt(t, "c.invalid", caFile)
		for _, f.signer = range []*signer{b, c, b, c, c} {
			must(t, f.update(func(*Manifest) {}))
		}
		must(t, f.readManifest())
		must(t, authorityOf(t, caFile).Revoke(revoked))
		if err := f.Verify(caFile); (err != nil) != refused || refused && !strings.Contains(err.Error(), "has been revoked") {
			t.Errorf("with %s revoked the check says: %v", revoked, err)
		}
	}
}

func signedFolder(t *testing.T) (f *Folder, caFile string) {
	f = newFolder(t)
	f.signer, caFile = newSigner(t)
	catalog, err := f.writeCatalog([]byte("\x0a\x07\x0a\x05hotel"))
	must(t, err)
	must(t, f.update(func(m *Manifest) { m.Catalog = catalog }))
	a, _ := begun("a", "hotel")
	addFile(t, f, a)
	return f, caFile
}

// A forger can find bytes with a given XXH64. This stands in for that by giving the checksums of its forgery.
func TestAFileWithTheSameChecksumsIsNoticed(t *testing.T) {
	t.Parallel()
	for _, isCatalog := range []bool{true, false} {
		f, _ := signedFolder(t)
		must(t, f.Check(t.Context(), &Progress{}))
		m := f.Manifest().clone()
		listed := &m.Files[0]
		if isCatalog {
			listed = &m.Catalog
		}
		data, err := os.ReadFile(f.path(listed.Name))
		must(t, err)
		data = bytes.Replace(data, []byte("hotel"), []byte("motel"), 1)
		summed := data
		if !isCatalog {
			summed = data[len(data)-blockEntryBytes-countBytes:]
			block := data[:len(data)-len(summed)-len(digest{})]
			copy(summed, encodeIndex([]blockEntry{{hashOf("a"), uint64(len(block)), xxhash.Sum64(block)}}))
		}
		listed.Checksum = number(xxhash.Sum64(summed))
		f.manifest.Store(&m)
		must(t, os.WriteFile(f.path(listed.Name), data, private))
		if err := f.Check(t.Context(), &Progress{}); err == nil || !strings.Contains(err.Error(), listed.Name+": it has been changed since it was signed") {
			t.Errorf("%s is forged, and the check says: %v", listed.Name, err)
		}
	}
}
