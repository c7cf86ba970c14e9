package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/rights"
	"intentledger/internal/tools/apiclient"
)

const keyTimeout = 15 * time.Second

func runKey(ctx context.Context, args []string) error {
	return dispatch(ctx, "intentledger key", []command{
		{"create", "make a key and print its secret, once", runKeyCreate},
		{"list", "list the keys that you administer", runKeyList},
		{"narrow", "take rights or time from a key", runKeyNarrow},
		{"revoke", "end a key for good", runKeyRevoke},
		{"confirm", "let suspended keys work again", runKeyConfirm},
	}, args)
}

const keyCreateHelp = `Usage: intentledger key create NAME --role metrics|reader|agent|operator [--namespace NS]
                               [--allow ACTION,...[:PROVIDER,...]]... [--must-use-budget] [--expires TIME]

Makes a key, and prints its secret on standard output. The cluster keeps only a hash.

A metrics key reads only /metrics. A reader also reads its namespace's tasks. An agent also
works on them. An operator also sets providers, settles claims by hand and manages the
namespace's keys. An operator of the namespace '*' administers the whole cluster.

` + scopeHelp + `

An agent's key needs --allow. With --allow all it may do all that its role may, at every provider.

Examples:
  intentledger key create hotel-agent --role agent --allow claim,amend,cancel,chores:hotels --expires 90d
  (umask 077; intentledger key create booking-workers --role agent --namespace travel --allow all > workers.key)
  intentledger key create on-call --role operator --namespace '*'`

func runKeyCreate(ctx context.Context, args []string) error {
	f := newFlags("key create", keyCreateHelp)
	node := addClientFlags(f, keyTimeout)
	roleName := f.String("role", "", "`ROLE`: metrics, reader, agent or operator")
	namespace := f.String("namespace", "", "the key's namespace, `NS` (default: the one that your own key works in)")
	limits := addKeyLimits(f)
	name, err := f.parseName(args, "key", "role")
	if err != nil {
		return err
	}
	role := v1.Role(v1.Role_value["ROLE_"+strings.ToUpper(*roleName)])
	if role == v1.Role_ROLE_UNSPECIFIED {
		return f.mistake("--role must be metrics, reader, agent or operator")
	}
	scope, err := limits.scope(f)
	if err != nil {
		return err
	}
	if role == v1.Role_ROLE_AGENT && scope == nil && !limits.all {
		return f.mistake("an agent's key needs --allow, such as --allow claim,amend,cancel,chores:hotels; " +
			"with --allow all it could also refund or free any other agent's effect")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		created, err := client.Admin.CreateKey(ctx, &v1.CreateKeyRequest{
			Name: name, Namespace: *namespace, Role: role, Scope: scope, ExpiresAtMs: limits.expiresAtMs,
		})
		if err != nil {
			return err
		}
		fmt.Fprintf(os.Stderr, "Created the %s key %s in the namespace %s. Its secret is shown only now.\n",
			rights.RoleName(role), name, created.Key.GetNamespace())
		_, err = fmt.Println(created.Secret)
		return err
	})
}

const keyListHelp = `Usage: intentledger key list [--json]

Lists your namespace's keys, or all keys for an operator of the cluster.

Example:
  intentledger key list --addr 10.0.0.1:7400`

func runKeyList(ctx context.Context, args []string) error {
	f := newFlags("key list", keyListHelp)
	node := addClientFlags(f, keyTimeout)
	asJSON := f.Bool("json", false, "print JSON")
	if err := f.parse(args); err != nil {
		return err
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		listed, err := client.Admin.ListKeys(ctx, &v1.ListKeysRequest{})
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(listed)
		}
		w := newTable()
		fmt.Fprintln(w, "NAME\tNAMESPACE\tROLE\tSTATE\tMADE BY\tEXPIRES\tMAY ONLY")
		for _, k := range listed.Keys {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", k.Name, k.Namespace, rights.RoleName(k.Role), keyState(k), k.MadeBy,
				either(k.ExpiresAtMs == 0, "", clock(k.ExpiresAtMs)), either(k.Scope == nil, "", plain(rights.Words(k.Scope))))
		}
		return w.Flush()
	})
}

func keyState(k *v1.Key) string {
	expired := k.ExpiresAtMs != 0 && k.ExpiresAtMs <= time.Now().UnixMilli()
	return either(k.Revoked, "revoked", either(expired, "expired", either(k.Suspended, "suspended", "active")))
}

const keyRevokeHelp = `Usage: intentledger key revoke NAME [--descendants suspend|keep]

Ends a key for good, with its open streams and waiting calls. The last key that operates the
cluster cannot be revoked.

Whoever had the key could make more. So the keys that it made, and those that they made, are
suspended until you confirm them. Your own key is spared, and so are a first key's descendants.

Examples:
  intentledger key revoke leaked-on-call
  intentledger key revoke old-deploy --descendants keep`

func runKeyRevoke(ctx context.Context, args []string) error {
	f := newFlags("key revoke", keyRevokeHelp)
	node := addClientFlags(f, keyTimeout)
	descendants := f.String("descendants", "", "`WHAT` to do with the keys that it made: suspend or keep (default: keep for a first key, else suspend)")
	name, err := f.parseName(args, "key")
	if err != nil {
		return err
	}
	request := &v1.RevokeKeyRequest{Name: name}
	switch *descendants {
	case "":
	case "keep", "suspend":
		request.KeepDescendants = new(*descendants == "keep")
	default:
		return f.mistake("--descendants must be suspend or keep")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		response, err := client.Admin.RevokeKey(ctx, request)
		if err != nil {
			return err
		}
		fmt.Printf("Revoked the key %s.\n", name)
		for _, k := range response.Descendants {
			fmt.Printf("The key %s, made by %s, %s.\n", k.Name, k.MadeBy, either(k.Suspended, "is suspended until you run intentledger key confirm", "still works"))
		}
		if len(response.Unreached) > 0 {
			fmt.Fprintf(os.Stderr, "These nodes have not confirmed that, and may honour the key until they hear from a peer: %q\n", response.Unreached)
		}
		return nil
	})
}

const keyConfirmHelp = `Usage: intentledger key confirm NAME...
       intentledger key confirm --all

Lets a suspended key work again. A key is suspended if it came from a backup, which cannot show a
later revocation, or if the key that made it has been revoked. Revoke those that you do not trust
before you use --all.

Example:
  intentledger key confirm booking-workers`

func runKeyConfirm(ctx context.Context, args []string) error {
	f := newFlags("key confirm", keyConfirmHelp)
	node := addClientFlags(f, time.Minute)
	all := f.Bool("all", false, "confirm every suspended key that you administer")
	names, err := f.parseOperands(args)
	if err != nil {
		return err
	}
	if *all == (len(names) > 0) {
		return f.mistake("give either the names of keys, or --all")
	}
	return node.with(ctx, func(ctx context.Context, client *apiclient.Client) error {
		if *all {
			if names, err = suspendedKeys(ctx, client); err != nil {
				return err
			}
		}
		for _, name := range names {
			err := apiclient.Retry(ctx, func() error {
				_, err := client.Admin.ConfirmKey(ctx, &v1.ConfirmKeyRequest{Name: name})
				return err
			})
			if err != nil {
				return err
			}
			fmt.Printf("Confirmed the key %s.\n", name)
		}
		if len(names) == 0 {
			fmt.Println("No key is suspended.")
		}
		return nil
	})
}

func suspendedKeys(ctx context.Context, client *apiclient.Client) (names []string, err error) {
	err = apiclient.Retry(ctx, func() error {
		listed, err := client.Admin.ListKeys(ctx, &v1.ListKeysRequest{})
		for _, k := range listed.GetKeys() {
			if k.Suspended {
				names = append(names, k.Name)
			}
		}
		return err
	})
	return names, err
}
