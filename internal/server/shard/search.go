package shard

import (
	"slices"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/feed"
	"intentledger/internal/server/wire"
)

// surveyedAtOnce bounds the partitions that work on one page, and so its size.
const surveyedAtOnce = 32

// survey asks the next partitions for their parts of a search or a sum.
func (s *Shard) survey(c *Call, query *wire.SurveyQuery) {
	page := &wire.SurveyPage{Cursor: query.Cursor.CloneVT()}
	eras := feed.Eras(s.dir, c.Command.Namespace)
	if page.Cursor == nil {
		page.Cursor = &wire.FeedCursor{Cluster: s.dir.Cluster, Namespace: c.Command.Namespace, Places: newPlaces(eras[len(eras)-1])}
		page.Cursor.Sounding = query.Spending != nil && len(eras) > 1
	}
	places, parts, sounding := page.Cursor.Places, surveyParts(eras), page.Cursor.Sounding
	lost := page.Cursor.Cluster != s.dir.Cluster || len(places) < len(s.dir.Routes) || len(places) > len(parts)
	all := NewGather(func() {
		if lost {
			c.Fail(connect.CodeAborted, "the ledger was restored, or its feed has dropped events, since the first page; begin again")
			return
		}
		if sounding {
			soundFurther(page.Cursor, eras)
		} else if !slices.ContainsFunc(places, func(p *wire.FeedPlace) bool { return !p.Done }) {
			page.Cursor = nil
		}
		slices.Sort(page.Unreached)
		page.Unreached = slices.Compact(page.Unreached)
		c.Finish(&wire.Reply{Review: &wire.ReviewReply{Survey: page}})
	})
	for i, asked := 0, 0; i < len(places) && asked < surveyedAtOnce && !lost; i++ {
		if places[i].Done || sounding && places[i].Run != 0 {
			continue
		}
		asked++
		share := &wire.SurveyQuery{Text: query.Text, Spending: query.Spending, Place: places[i], Archive: parts[i].Archive, Sounding: sounding}
		command, partition := wire.ForReview(c.Command.Namespace, &wire.Review{Kind: &wire.Review_Survey{Survey: share}}), parts[i].Holder
		command.Scope = c.Command.Scope
		s.AskGroup(partition, command, listWithin, all.Part(func(reply *wire.Reply) {
			part := reply.Review.GetSurvey()
			if part == nil {
				page.Unreached = append(page.Unreached, partition)
				return
			}
			places[i], lost = part.Place, lost || part.Place == nil
			page.Claims, page.Entries = append(page.Claims, part.Claims...), append(page.Entries, part.Entries...)
			page.ErasedTasks += part.ErasedTasks
			for _, total := range part.Totals {
				page.Totals = wire.AddSpending(page.Totals, total)
			}
		}))
	}
	all.End()
}
