package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// In a signed backup, a file of facts has each block's SHA-256 before its index:
//
//	block... | digest... | index
//
// The manifest has the SHA-256 of the digests and the index together. So a range is checked as it is read,
// and nothing can be changed between the check and the use.

// A digest is zero in an unsigned backup.
type digest [sha256.Size]byte

func (d digest) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, d[:]), nil }

func (d *digest) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	copy(d[:], decoded) // The manifest's checksum finds a wrong length.
	return err
}

func (s *signer) digest(data []byte) digest {
	if s == nil {
		return digest{}
	}
	return sha256.Sum256(data)
}

func checkDigest(name string, data []byte, signed digest) error {
	if signed != (digest{}) && signed != sha256.Sum256(data) {
		return damaged(name, "it has been changed since it was signed")
	}
	return nil
}

// blockDigests are those of a file's next blocks. An unsigned file has none.
type blockDigests []byte

// readDigests checks the index too.
func (r *fileReader) readDigests(listed File, blocks []blockEntry) (blockDigests, error) {
	if listed.Digest == (digest{}) {
		return nil, nil
	}
	digests, index := make([]byte, len(blocks)*sha256.Size), encodeIndex(blocks)
	at := listed.Size - int64(len(digests)+len(index))
	if at < 0 {
		return nil, damaged(listed.Name, "it is too short for its digests")
	}
	if _, err := r.file.ReadAt(digests, at); err != nil {
		return nil, err
	}
	return digests, checkDigest(r.listed.Name, slices.Concat(digests, index), listed.Digest)
}

func (d *blockDigests) add(block digest) {
	if block != (digest{}) {
		*d = append(*d, block[:]...)
	}
}

func (d *blockDigests) skip(blocks int) { *d = (*d)[min(blocks*sha256.Size, len(*d)):] }

func (d *blockDigests) next() (block digest) {
	copy(block[:], *d)
	d.skip(1)
	return block
}
