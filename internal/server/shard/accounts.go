package shard

import (
	"cmp"
	"maps"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/wire"
)

func (h partitionHost) Routes() []*v1.Route { return h.s.dir.Routes }

func (h partitionHost) AccountCounts() *tally.AccountCounts { return &h.s.counts.Accounts }

func (h partitionHost) SendTo(partition uint32, command *wire.Command, done func(*wire.Reply)) {
	c := h.s.newCall(command, done)
	c.group = &h.s.groups[partition]
	h.s.mail = append(h.s.mail, c)
}

// postMail follows the judging, so that a claim's asks share a packet with its entry, and wait for no further pass.
func (s *Shard) postMail() {
	for i := 0; i < len(s.mail); i++ { // The list may grow meanwhile.
		s.dispatch(s.mail[i])
	}
	s.mail = slices.Delete(s.mail, 0, len(s.mail))
}

// listAccounts ends its page where the first of the partitions' own ended early.
func (s *Shard) listAccounts(c *Call, query *v1.ListAccountsRequest) {
	share := query.CloneVT()
	share.Limit = s.shareOfPage(query.Limit)
	command := wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Accounts{Accounts: share}})
	s.askEveryPartition(same(command), func(replies map[uint32]*wire.ReviewReply, unreached []uint32) {
		page, limit := &v1.ListAccountsResponse{Unreached: unreached}, int(query.Limit)
		for _, partition := range slices.Sorted(maps.Keys(replies)) {
			part := replies[partition].Accounts
			page.Accounts, page.Overlaps = append(page.Accounts, part.GetAccounts()...), append(page.Overlaps, part.GetOverlaps()...)
			page.Recounting = page.Recounting || part.GetRecounting()
			if end := part.GetNextAfter(); end != "" {
				page.NextAfter = min(end, cmp.Or(page.NextAfter, end))
			}
		}
		page.Accounts = slices.DeleteFunc(page.Accounts, func(a *v1.Account) bool { return page.NextAfter != "" && a.Name > page.NextAfter })
		slices.SortFunc(page.Accounts, func(a, b *v1.Account) int { return cmp.Compare(a.Name, b.Name) })
		if len(page.Accounts) > limit {
			page.Accounts, page.NextAfter = page.Accounts[:limit], page.Accounts[limit-1].Name
		}
		page.Overlaps = page.Overlaps[:min(len(page.Overlaps), limit)]
		c.Finish(&wire.Reply{Review: &wire.ReviewReply{Accounts: page}})
	})
}
