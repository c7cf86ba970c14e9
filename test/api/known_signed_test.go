//go:build known

package api

import (
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"intentledger/internal/tools/backup"
)

// The forger makes the backup seem an hour newer, so nobody would reconcile that hour.
func TestKnownVD6AKeyThatMayBackUpCannotForgeABackup(t *testing.T) {
	a := newAgency(t)
	a.pay("trip")
	job := a.key("nightly --role operator --namespace * --allow backup")
	a.want(0, "Copied", "backup --to b --key %s", job.key)

	path := filepath.Join(a.dir, "b", "backup.json")
	var m backup.Manifest
	if err := json.Unmarshal(must(os.ReadFile(path)), &m); err != nil {
		t.Fatal(err)
	}
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	m.Time, m.Signature.Key, m.Signature.Value = m.Time.Add(time.Hour), private.Public().(ed25519.PublicKey), nil
	endorsed := job.ok("Backup/EndorseSigner", `{"key":%q}`, base64.StdEncoding.EncodeToString(m.Signature.Key))
	m.Signature.Proof = must(base64.StdEncoding.DecodeString(endorsed.get("proof")))
	m.Signature.Value = ed25519.Sign(private, withChecksum(m))
	if err := os.WriteFile(path, withChecksum(m), 0o600); err != nil {
		t.Fatal(err)
	}
	if code, said, _ := a.try("restore --from b --check"); code == 0 {
		t.Errorf("the forged backup passes: %s", said)
	}
}

func withChecksum(m backup.Manifest) []byte {
	m.Checksum = 0
	reflect.ValueOf(&m.Checksum).Elem().SetUint(xxhash.Sum64(must(json.Marshal(m))))
	return must(json.Marshal(m))
}
