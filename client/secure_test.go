package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"intentledger/client"
	"intentledger/internal/common/certs"
	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestKeysAndCertificates(t *testing.T) {
	secure := clustertest.StartWith(t, localcluster.Options{Nodes: 1, Secure: true})
	plain := clustertest.Start(t, 1)
	addrs, key, ca := secure.Addrs(), secure.Credentials.Key, secure.Credentials.CAFile
	elsewhere := t.TempDir()
	_, err := certs.OpenAuthority(elsewhere)
	must(t, err)
	otherKey, err := os.ReadFile(filepath.Join(elsewhere, certs.FirstKeyFile))
	must(t, err)

	for _, transport := range []client.Transport{client.Stream, client.UnaryJSON} {
		for _, c := range []struct {
			want string
			client.Options
		}{
			{"needs an API key", client.Options{Addrs: addrs, CAFile: ca}},
			{"key is unknown", client.Options{Addrs: addrs, CAFile: ca, Key: string(otherKey)}},
			{"unknown authority", client.Options{Addrs: addrs, CAFile: filepath.Join(elsewhere, certs.CAFile), Key: key}},
			{"certificate", client.Options{Addrs: []string{"https://" + addrs[0]}, Key: key}},
			{"speaks TLS", client.Options{Addrs: addrs, Key: key}},
			{"does not speak TLS", client.Options{Addrs: plain.Addrs(), CAFile: ca}},
			{"without TLS", client.Options{Addrs: []string{"ledger.invalid:7400"}, Key: key, Dial: failIfDialled(t)}},
		} {
			c.Transport = transport
			ctx := within(t, eventuallyWithin)
			_, err := connectTo(t, c.Options).GetTask(ctx, "t")
			must(t, ctx.Err())
			wantErr(t, err, client.ErrDenied)
			if text := err.Error(); !strings.Contains(text, c.want) || strings.Contains(text, key) {
				t.Errorf("got %q, want it to say %q and not to show the key", text, c.want)
			}
		}
	}

	// The environment's defaults, as a Windows editor would save them.
	pem, err := os.ReadFile(ca)
	must(t, err)
	saved := filepath.Join(t.TempDir(), "ca.crt")
	must(t, os.WriteFile(saved, append([]byte("\uFEFF"), bytes.ReplaceAll(pem, []byte("\n"), []byte("\r\n"))...), 0o600))
	t.Setenv("INTENTLEDGER_CA", saved)
	t.Setenv("INTENTLEDGER_KEY", key+"\r\n")
	for name, transport := range map[string]client.Transport{"stream": client.Stream, "unary": client.UnaryProto} {
		t.Run(name, func(t *testing.T) {
			oneEffectIsThreeWrites(newTrip(t, client.Options{Addrs: addrs, Transport: transport}))
		})
	}
}
