package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/node"
	"intentledger/internal/server/wire"
)

const leakedKey = "leaked"

func (s scene) makeAndRevokeKey(through *machine) (unreached []string) {
	s.insist(&wire.Command{Kind: &wire.Command_PutKey{PutKey: &wire.StoredKey{Key: &v1.Key{Name: leakedKey}}}})
	s.sleep(100 * ms) // The nodes have just stored a copy, and would wait before they stored the next.
	reply := s.try(through, &wire.Command{Kind: &wire.Command_RevokeKey{RevokeKey: leakedKey}}, 5*time.Second)
	s.expect(reply != nil && reply.Result.GetError() == nil, "the revocation is answered %v", reply)
	return reply.Unreached
}

func (m *machine) knowsRevocation() bool {
	return slices.ContainsFunc(m.process.dir.Keys, func(k *wire.StoredKey) bool { return k.Key.Name == leakedKey && k.Key.Revoked })
}

func (m *machine) freshness() node.Freshness { return m.process.node.Freshness() }

func TestARevocationOutlastsACrashOfEveryNode(t *testing.T) {
	play(t, set(6, 3, 2), func(s scene) {
		unreached := s.makeAndRevokeKey(pick(s.dice, s.machines...))
		s.expect(len(unreached) == 0, "%v have not confirmed", unreached)
		for _, m := range s.machines {
			m.cutPower()
		}
		for _, m := range s.machines {
			m.start()
			s.expect(m.knowsRevocation(), "%v starts with the key in good standing", m)
		}
	})
}

func TestANodeThatMissedARevocationLearnsItFromItsPeersFirst(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		keepers := s.holders(directory.Group)
		absent := s.holders(s.farPartition())[0]
		absent.kill()
		unreached := s.makeAndRevokeKey(keepers[0])
		s.expect(slices.Equal(unreached, []string{absent.member.Name}), "the revocation names %v as unreached", unreached)
		for _, m := range keepers {
			m.kill()
		}

		mend := s.part(absent)
		absent.start()
		s.sleep(5 * time.Second)
		s.expect(absent.freshness() == node.Stored, "a node that has heard nobody trusts its copy")
		mend()
		for until := s.now + 5*time.Second; absent.freshness() != node.Current; s.sleep(ms) {
			s.expect(s.now < until, "it needs the directory's majority")
		}
		s.expect(absent.knowsRevocation(), "it trusts a copy without the revocation")
	})
}

func TestACopyFromAPeerIsNotTrustedEvenAfterARestart(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		keepers, far := s.holders(directory.Group), s.holders(s.farPartition())
		for _, m := range keepers {
			m.kill()
		}
		emptied := far[0]
		emptied.kill()
		emptied.wipe()
		for range 2 {
			emptied.start()
			s.sleep(5 * time.Second)
			s.expect(emptied.process.dir != nil && emptied.freshness() == node.Borrowed, "its copy counts as %v", emptied.freshness())
			emptied.kill()
		}

		emptied.start()
		for _, m := range keepers {
			m.start()
		}
		s.within(10*time.Second, "it has read the directory", func() bool { return emptied.freshness() == node.Current })
		s.sleep(time.Second)
		emptied.kill()
		emptied.start()
		s.expect(emptied.freshness() == node.Stored, "it has forgotten that it read the directory")
	})
}

func TestNewSettingsOutlastACrashOfEveryNode(t *testing.T) {
	play(t, set(6, 3, 6), func(s scene) {
		p, group := s.provider("opaque"), s.farPartition()
		far := s.holders(group)
		s.sleep(time.Second) // Every node stores the provider.
		s.do(&v1.SetProviderRequest{Name: "another"})
		s.sleep(100 * ms) // As in makeAndRevokeKey.
		p.settings.NeedsToken = true
		s.do(p.settings)
		for _, m := range s.machines {
			m.kill()
		}
		for _, m := range far {
			m.start()
		}
		s.recovers(5*time.Second, group, far...)
		s.expect(s.grantThrough(far[0], group).NeedsToken, "a claim is granted under the old settings")
	})
}
