package certs

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// The authority's folder has a standard list of revoked certificates. A node's copy is a second block of its node.crt,
// so whatever delivers a renewal delivers a revocation. It does not travel between nodes, since a thief is one of them.

const listBlock = "X509 CRL"

// A Serial is a certificate's serial number, in hexadecimal. Those are random, so no two authorities share one.
type Serial string

func serialOf(number *big.Int) Serial { return Serial(number.Text(16)) }

// ErrRevoked means that a certificate is on its authority's list.
var ErrRevoked = errors.New("has been revoked")

// revocations go by serial number alone.
type revocations []x509.RevocationListEntry

func (r revocations) check(cert *x509.Certificate) error {
	return r.checkSerial(serialOf(cert.SerialNumber))
}

func (r revocations) checkSerial(serial Serial) error {
	if slices.ContainsFunc(r, func(e x509.RevocationListEntry) bool { return serialOf(e.SerialNumber) == serial }) {
		return fmt.Errorf("the certificate with the serial number %s %w", serial, ErrRevoked)
	}
	return nil
}

// parseRevocations reads the lists among some PEM blocks. Whoever can forge them can replace ca.crt as well,
// so their signatures are not checked.
func parseRevocations(text string) (all revocations, err error) {
	blocks := 0
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if blocks++; block.Type != listBlock {
			continue
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, err
		}
		all = append(all, list.RevokedCertificateEntries...)
	}
	if blocks != strings.Count(text, "-----BEGIN") {
		return nil, errors.New("one of its PEM blocks is damaged or cut short")
	}
	return all, nil
}

// readList returns nothing if a folder has no list.
func readList(dir string) (text []byte, all revocations, err error) {
	path := filepath.Join(dir, RevokedFile)
	text, err = ReadText(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	if err == nil {
		all, err = parseRevocations(string(text))
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, all, nil
}

// RefuseRevoked has a client refuse the certificates in the list that lies beside its authorities' file, if there is one.
func RefuseRevoked(config *tls.Config, caFile string) error {
	_, revoked, err := readList(filepath.Dir(caFile))
	callersCheck := config.VerifyConnection
	config.VerifyConnection = func(s tls.ConnectionState) error {
		if err := revoked.check(s.PeerCertificates[0]); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: s.PeerCertificates, Err: err}
		}
		if callersCheck == nil {
			return nil
		}
		return callersCheck(s)
	}
	return err
}

// readCertificate reads the first block of a file.
func readCertificate(path string) (*x509.Certificate, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return x509.ParseCertificate(block.Bytes)
}

func certificateText(cert *x509.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})
}

// keepReplaced keeps a host's certificate before it is renewed. It stays valid, so it must be revocable.
func (a *Authority) keepReplaced(host string) error {
	cert, err := readCertificate(filepath.Join(NodeDir(a.dir, host), nodeCertFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return write(filepath.Join(a.dir, replacedFolder, host), fmt.Sprintf("%x.crt", cert.SerialNumber), certificateText(cert), public)
}

// Revoke lists every certificate that a host has had, and removes its folder. In place of a host it takes the path of one certificate.
func (a *Authority) Revoke(hostOrPath string) error {
	if info, err := os.Stat(hostOrPath); err == nil && !info.IsDir() || CheckHost(hostOrPath) != nil {
		return a.revokeFiles(hostOrPath)
	}
	if err := a.keepReplaced(hostOrPath); err != nil {
		return err
	}
	replaced := filepath.Join(a.dir, replacedFolder, hostOrPath)
	paths, _ := fs.Glob(os.DirFS(replaced), "*.crt") // It fails only for a bad pattern.
	if len(paths) == 0 {
		return fmt.Errorf("%s does not exist; name a node as its folder is named, or give the path of its %s", NodeDir(a.dir, hostOrPath), nodeCertFile)
	}
	for i := range paths {
		paths[i] = filepath.Join(replaced, paths[i])
	}
	if err := a.revokeFiles(paths...); err != nil {
		return err
	}
	return os.RemoveAll(NodeDir(a.dir, hostOrPath))
}

func (a *Authority) revokeFiles(paths ...string) error {
	_, all, err := readList(a.dir)
	if err != nil {
		return err
	}
	for _, path := range paths {
		cert, err := readCertificate(path)
		if err != nil {
			return err
		}
		if cert.IsCA || cert.CheckSignatureFrom(a.signer.Leaf) != nil {
			return fmt.Errorf("%s is not a node's certificate from this authority", path)
		}
		if all.check(cert) == nil {
			all = append(all, x509.RevocationListEntry{SerialNumber: cert.SerialNumber, RevocationTime: time.Now()})
		}
	}
	issuer := *a.signer.Leaf
	issuer.KeyUsage |= x509.KeyUsageCRLSign // Authorities from before 0.7.0 lack it.
	list := &x509.RevocationList{Number: big.NewInt(int64(len(all))), ThisUpdate: time.Now(), NextUpdate: issuer.NotAfter, RevokedCertificateEntries: all}
	der, err := x509.CreateRevocationList(rand.Reader, list, &issuer, a.signer.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	if err := write(a.dir, RevokedFile, pem.EncodeToMemory(&pem.Block{Type: listBlock, Bytes: der}), public); err != nil {
		return err
	}
	return a.eachNode(a.shareList)
}

// shareList puts the authority's list, if it has one, after a node's certificate.
func (a *Authority) shareList(nodeDir string) error {
	list, _, err := readList(a.dir)
	if len(list) == 0 {
		return err
	}
	cert, err := readCertificate(filepath.Join(nodeDir, nodeCertFile))
	if err != nil {
		return err
	}
	return write(nodeDir, nodeCertFile, bytes.Join([][]byte{certificateText(cert), list, {'\n'}}, nil), public)
}
