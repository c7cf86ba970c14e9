package accounts

import (
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/accounts/records"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// These may show what is not committed yet, so their answers must wait for that.

// Account is nil for one that nobody has set.
func (d *Desk) Account(namespace, name string, unixMs int64) *v1.Account {
	if l := d.book.limit(strings.Clone(namespace), name); l != nil {
		return d.book.show(l, unixMs)
	}
	return nil
}

// Accounts returns this partition's part of a page.
func (d *Desk) Accounts(namespace string, r *v1.ListAccountsRequest) *v1.ListAccountsResponse {
	page, root := &v1.ListAccountsResponse{}, string(d.settingsKey(namespace, ""))
	if r.Troubled {
		root = string(d.namedKey(familyOver, namespace, ""))
	}
	if from := root + r.After + "\x00"; from < string(records.End(root+r.Prefix)) {
		for i, record := range d.table.Scan(root+r.Prefix, from, int(r.Limit)) {
			a := d.Account(namespace, record.Key[len(root):], d.host.UnixMs())
			if !r.Troubled {
				page.Accounts = append(page.Accounts, a)
			} else if over := d.book.showTroubled(d.book.limit(namespace, a.Name)); over != nil {
				page.Accounts = append(page.Accounts, over)
			}
			if i+1 == int(r.Limit) {
				page.NextAfter = a.Name
			}
		}
	}
	if r.Troubled && r.After == "" {
		page.Overlaps, page.Recounting = d.overlaps(namespace, int(r.Limit)), d.book.recounting()
	}
	return page
}

// overlapsSearched bounds a list. A line stays among them after its rival has gone, until it goes itself.
const overlapsSearched = 4096

func (d *Desk) overlaps(namespace string, limit int) (list []*v1.Overlap) {
	lineAt := len(d.countKey(familyOverlap, ""))
	for _, record := range d.table.Scan(string(d.namedKey(familyOverlap, namespace, "")), "", overlapsSearched) {
		name := parseLine(record.Key[lineAt:])
		if other, overlaps := d.book.otherHolder(name); overlaps {
			list = append(list, &v1.Overlap{Holders: []*v1.SlotHolder{other.show(), holding{name.From, name.To, name.task.Name}.show()}})
		}
		if len(list) == limit {
			break
		}
	}
	return list
}

// Slots takes a prepared request. It is nil until a recount has ended.
func (d *Desk) Slots(namespace string, r *v1.GetSlotsRequest) *v1.GetSlotsResponse {
	if d.book.recounting() {
		return nil
	}
	response := &v1.GetSlotsResponse{}
	span := ledger.Place{Account: wire.SlotAccount(r.Kind, r.Subject), From: r.GetFrom(), To: r.GetTo()}
	for h := range d.book.overlapping(lineName{ledger.Key{Namespace: namespace}, span}) {
		if response.Holders = append(response.Holders, h.show()); len(response.Holders) == limits.DefaultListLimit {
			break
		}
	}
	return response
}
