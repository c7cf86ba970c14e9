package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"io"
	"os"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const user = 65532

// An entry is a folder if its name ends in a slash.
type entry struct {
	name  string
	mode  int64
	owner int
	data  []byte
}

// layerOf holds the same files as the Dockerfile's image. They have no times, so a program always gives the same digest.
func layerOf(programFile, licenceFile string) (v1.Layer, error) {
	program, err := os.ReadFile(programFile)
	if err != nil {
		return nil, err
	}
	licence, err := os.ReadFile(licenceFile)
	if err != nil {
		return nil, err
	}
	files, err := pack([]entry{
		{"intentledger", 0o755, 0, program},
		{"LICENSE", 0o644, 0, licence},
		{"etc/", 0o755, 0, nil},
		{"etc/ssl/", 0o755, 0, nil},
		{"etc/ssl/certs/", 0o755, 0, nil},
		{"etc/ssl/certs/ca-certificates.crt", 0o644, 0, publicAuthorities()},
		{"tmp/", 0o1777, 0, nil},
		{"var/", 0o755, 0, nil},
		{"var/lib/", 0o755, 0, nil},
		{"var/lib/intentledger/", 0o755, user, nil}, // A new volume takes its owner from the folder that it covers.
	})
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil }
	return tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
}

func pack(entries []entry) ([]byte, error) {
	var files bytes.Buffer
	w := tar.NewWriter(&files)
	for _, e := range entries {
		header := &tar.Header{Typeflag: tar.TypeReg, Name: e.name, Mode: e.mode, Uid: e.owner, Gid: e.owner, Size: int64(len(e.data))}
		if strings.HasSuffix(e.name, "/") {
			header.Typeflag = tar.TypeDir
		}
		if err := w.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := w.Write(e.data); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return files.Bytes(), err
}

// publicAuthorities are Mozilla's, for buckets, webhooks and collectors of traces. A PEM file cannot
// carry a constraint, so it leaves out the authorities that have one.
func publicAuthorities() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}
