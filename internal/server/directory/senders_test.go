package directory

import (
	"fmt"
	"testing"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/apikey"
	"intentledger/internal/server/wire"
)

func making(maker, name string) *wire.Command {
	key := &v1.Key{Name: name, Namespace: "travel", Role: v1.Role_ROLE_OPERATOR, MadeBy: maker}
	hash := apikey.HashOf(name)
	return &wire.Command{Actor: maker, Kind: &wire.Command_PutKey{PutKey: &wire.StoredKey{Key: key, Hash: hash[:]}}}
}

func TestAChangeOfKeysIsJudgedAtItsPlaceInTheLog(t *testing.T) {
	narrowing := func(r *v1.NarrowKeyRequest) *wire.Command {
		return &wire.Command{Actor: "root", Kind: &wire.Command_NarrowKey{NarrowKey: r}}
	}
	revoking := func(actor, name string) *wire.Command {
		return &wire.Command{Actor: actor, Kind: &wire.Command_RevokeKey{RevokeKey: name}, SuspendsDescendants: true}
	}
	d := securedDraft(1, apikey.HashOf("first"))
	for i, step := range []struct {
		command *wire.Command
		want    connect.Code
	}{
		{making("root", "leaked"), 0},
		{making("root", "other"), 0},
		{making("leaked", "child"), 0},
		{revoking("root", "leaked"), 0},
		{making("leaked", "child"), 0}, // A late copy.
		{revoking("leaked", "leaked"), 0},
		{making("leaked", "late"), connect.CodeUnauthenticated},
		{making("child", "late"), connect.CodeUnavailable},
		{&wire.Command{Actor: "leaked", Kind: &wire.Command_ConfirmKey{ConfirmKey: "child"}}, connect.CodeUnauthenticated},
		{&wire.Command{Actor: "child", Kind: &wire.Command_ConfirmKey{ConfirmKey: "child"}}, connect.CodeUnavailable},
		{revoking("leaked", "other"), connect.CodeUnauthenticated},
		{narrowing(&v1.NarrowKeyRequest{Name: "other", ExpiresAtMs: 1 << 41}), 0},
		{making("other", "late"), connect.CodePermissionDenied},
		{making("root", "auditor"), 0},
		{narrowing(&v1.NarrowKeyRequest{Name: "auditor", Scope: &v1.Scope{Rights: []*v1.Right{{Action: v1.Action_ACTION_AUDIT}}}}), 0},
		{making("auditor", "late"), connect.CodePermissionDenied},
	} {
		if failure := d.change(step.command).GetError(); connect.Code(failure.GetCode()) != step.want {
			t.Errorf("step %d, %v, is answered %v", i, step.command, failure)
		}
	}
	if _, made := d.ofKey["late"]; made || !d.Keys[d.ofKey["child"]].Key.Suspended {
		t.Errorf("the keys are %v", d.Keys)
	}
}

func TestKeysThatAreAskedForAtOnceStopAtTheLimit(t *testing.T) {
	d := securedDraft(1, apikey.HashOf("first"))
	for i := range MaxKeysPerNamespace + 5 {
		d.change(making("root", fmt.Sprint("key-", i)))
	}
	if len(d.Keys) != MaxKeysPerNamespace {
		t.Errorf("the namespace has %d keys", len(d.Keys))
	}
}
