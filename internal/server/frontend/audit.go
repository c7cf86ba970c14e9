package frontend

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

func (a adminService) ListAudit(ctx context.Context, r *v1.ListAuditRequest) (*v1.ListAuditResponse, error) {
	reply, err := a.s.command(ctx, readDirectory())
	if err != nil {
		return nil, err
	}
	req := requestOf(ctx)
	response := &v1.ListAuditResponse{Records: slices.DeleteFunc(directory.AuditLog(reply.Directory), func(record *v1.AuditRecord) bool {
		return record.Id <= r.AfterId || !req.who.sees(record.Namespace) && !directory.IsGapOfAll(record)
	})}
	return response, req.holdResult(response.SizeVT())
}

// audit adds records of changes that were made outside the directory. One that the log has already, whatever its id, is passed over.
func (s *Server) audit(ctx context.Context, records ...*v1.AuditRecord) error {
	if len(records) == 0 {
		return nil
	}
	_, err := s.command(ctx, &wire.Command{Kind: &wire.Command_PutAudit{PutAudit: &v1.ListAuditResponse{Records: records}}})
	return err
}

// nameActors gives each event the name of the key that caused it. A history stores only the key's id.
func (k *keyring) nameActors(events []*v1.Event) {
	for _, e := range events {
		if e.KeyId != 0 && e.Actor == "" {
			e.Actor = k.nameOf(e.KeyId)
		}
	}
}

// pastFirstKeys names, by id, the first keys that have made a key or a change. A backup has no other word of them.
func pastFirstKeys(d *wire.Directory) map[uint32]string {
	names := map[uint32]string{}
	note := func(name string) {
		if id, isFirst := apikey.FirstID(name); isFirst {
			names[id] = name
		}
	}
	for _, k := range d.GetKeys() {
		note(k.Key.MadeBy)
	}
	for _, r := range d.GetAudit() {
		note(r.Actor)
	}
	return names
}

// nameOf falls back on the id, as after a restore without keys.
func (k *keyring) nameOf(id uint32) (name string) {
	if k != nil {
		name = k.indexed().names[id]
	}
	return cmp.Or(name, fmt.Sprintf("key %08x", id))
}
