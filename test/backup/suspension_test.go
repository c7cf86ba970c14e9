package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/common/certs"
	"intentledger/internal/tools/localcluster"
)

func (s *site) newOperator(name string) string {
	return read(s.t, s.api.Admin.CreateKey, &v1.CreateKeyRequest{Name: name, Namespace: "*", Role: v1.Role_ROLE_OPERATOR}).Secret
}

func (s *site) firstKeyName() string { return apikey.FirstName(apikey.HashOf(s.Credentials.Key)) }

// replaceFirstKey restarts the only node with a new one.
func (s *site) replaceFirstKey() *site {
	dir := filepath.Dir(s.creds.CAFile)
	authority, err := certs.OpenAuthority(dir)
	must(s.t, err)
	must(s.t, errors.Join(authority.NewFirstKey(), s.Nodes[0].Terminate(), s.Nodes[0].Start()))
	key, err := os.ReadFile(filepath.Join(dir, certs.FirstKeyFile))
	must(s.t, err)
	s = s.as(strings.TrimSpace(string(key)))
	read(s.t, s.api.Admin.ListKeys, &v1.ListKeysRequest{}) // Once the node is up.
	return s
}

func TestAPromotionSuspendsTheFirstKey(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneSecureNode)
	own := first.newOperator("own")
	second := first.secureStandby()
	follow := second.standby("follow", first)
	second.awaitCopy()
	follow.kill()
	first.as(own).start("key revoke", first.firstKeyName()).want(0)

	second.as(own).start("standby promote", "--accept-data-loss").want(0)
	second.start("key list", "--timeout", "1s").want(1, "is suspended")
	second.as(own).start("key confirm", "--all").want(0, first.firstKeyName())
	second.start("key list").want(0)

	// It is stored now, and still ends with the node's file.
	second.replaceFirstKey().start("key list").want(0)
	second.start("key list").want(1, "unauthenticated")
}

func TestANewFirstKeyConfirmsTheKeysOfAFolderThatWasPutBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, oneSecureNode)
	own, node := s.as(s.newOperator("own")), s.Nodes[0]
	old := s.coldCopy()
	own.start("key revoke", s.firstKeyName()).want(0)
	node.Argv = append(node.Argv, "--restored")
	s.rebootOn(node, old)
	for _, key := range []*site{s, own} {
		until(t, "the key is suspended", func() bool {
			_, err := key.api.Backup.ReadTasks(t.Context(), &v1.ReadTasksRequest{Partition: 1})
			if err == nil {
				t.Fatal("a key works before it is confirmed")
			}
			return strings.Contains(err.Error(), "is suspended")
		})
	}
	s.replaceFirstKey().start("key confirm", "own").want(0)
	own.releaseHold()
}

func TestAVouchSuspendsEveryKeyButItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, localcluster.Options{Nodes: 3, Partitions: 1, Secure: true})
	own, leaked := s.as(s.newOperator("own")), s.as(s.newOperator("leaked"))
	s.newOperator("spare")
	own.start("key revoke", "spare").want(0) // So every node has stored the keys.
	must(t, s.Nodes[0].Terminate())
	other, err := own.api.At(s.Nodes[1].Addr)
	must(t, err)
	read(t, other.Admin.RevokeKey, &v1.RevokeKeyRequest{Name: "leaked"})
	for _, node := range s.Nodes[1:] {
		must(t, errors.Join(node.Kill(), os.RemoveAll(node.Data)))
	}
	must(t, errors.Join(s.Nodes[0].Start(), s.Nodes[1].Start()))
	until(t, "the vouch has brought the directory back", func() bool {
		_, _ = own.api.Admin.Vouch(t.Context(), &v1.VouchRequest{Node: "n1", AcceptDataLoss: true}) // It may be too early.
		asking, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := leaked.api.Ledger.GetTask(asking, &v1.GetTaskRequest{Task: "trip"}); err == nil {
			t.Fatal("the revoked key works after the vouch")
		}
		_, err := own.api.Admin.ListKeys(t.Context(), &v1.ListKeysRequest{})
		return err == nil
	})
	leaked.start("key list", "--timeout", "1s").want(1, "is suspended")
}
