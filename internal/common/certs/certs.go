// Package certs makes and loads the files that secure a cluster.
//
//	DIR/ca.crt                  for clients, to recognize the nodes
//	DIR/ca.key                  signs nodes' certificates; no node needs it
//	DIR/first.key               the first operator key; no node needs it
//	DIR/first.sha256            its hash
//	DIR/revoked.crl             the revoked certificates, if there are any
//	DIR/replaced/HOST/          a node's earlier certificates
//	DIR/nodes/HOST/             all that one node needs:
//	    ca.crt  node.crt  node.key  first.sha256
//
// The authority signs nodes only, so any certificate from it admits its holder as a node.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"intentledger/internal/common/apikey"
)

// The names of the files.
const (
	CAFile         = "ca.crt"
	CAKeyFile      = "ca.key"
	FirstKeyFile   = "first.key"
	RevokedFile    = "revoked.crl"
	replacedFolder = "replaced"
	firstHashFile  = "first.sha256"
	nodeCertFile   = "node.crt"
	nodeKeyFile    = "node.key"
	nodesFolder    = "nodes"
)

// LoadPool reads a file of certificate authorities.
func LoadPool(path string) (*x509.CertPool, error) {
	data, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// ReadText reads a file without the byte order mark and white space that editors add.
// The mark may say UTF-16, as when Windows PowerShell has redirected a new key to the file.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	return bytes.TrimSpace(data), err
}

func loadPair(dir, certFile, keyFile string) (tls.Certificate, error) {
	cert, err := ReadText(filepath.Join(dir, certFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadText(filepath.Join(dir, keyFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return pair, fmt.Errorf("%s and %s in %s: %w", certFile, keyFile, dir, err)
	}
	return pair, nil
}

func loadHash(dir string) (apikey.Hash, error) {
	path := filepath.Join(dir, firstHashFile)
	text, err := ReadText(path)
	if err != nil {
		return apikey.Hash{}, err
	}
	hash, err := hex.DecodeString(string(text))
	if err != nil || len(hash) != len(apikey.Hash{}) {
		return apikey.Hash{}, fmt.Errorf("%s holds no SHA-256 in hexadecimal", path)
	}
	return apikey.Hash(hash), nil
}
