package bucket

import (
	"bytes"
	"context"
	"strings"

	"github.com/minio/minio-go/v7"
)

// An object has at most 10,000 parts. Each thousand is larger than the last by this much, which allows 440 GiB.
const partBytes = 8 << 20

// An Upload writes an object of any size, with one part in memory. The object appears at Finish.
type Upload struct {
	bucket *Bucket
	name   string
	id     string // Empty until the first part is full.
	parts  []minio.CompletePart
	unsent []byte
}

// NewUpload sends nothing yet.
func (b *Bucket) NewUpload(name string) *Upload { return &Upload{bucket: b, name: name} }

// Append adds to the object's end.
func (u *Upload) Append(ctx context.Context, data []byte) error {
	if u.unsent = append(u.unsent, data...); len(u.unsent) < partBytes*(1+len(u.parts)/1000) {
		return nil
	}
	return u.sendPart(ctx)
}

func (u *Upload) sendPart(ctx context.Context) error {
	b := u.bucket
	return b.retry(ctx, "writing "+u.name, func(ctx context.Context) (err error) {
		if u.id == "" {
			if u.id, err = b.client.NewMultipartUpload(ctx, b.name, b.prefix+u.name, minio.PutObjectOptions{}); err != nil {
				return err
			}
		}
		options := minio.PutObjectPartOptions{Md5Base64: contentMD5(u.unsent), DisableContentSha256: true}
		part, err := b.client.PutObjectPart(ctx, b.name, b.prefix+u.name, u.id, len(u.parts)+1, bytes.NewReader(u.unsent), int64(len(u.unsent)), options)
		if err == nil {
			u.parts, u.unsent = append(u.parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag}), nil
		}
		return err
	})
}

// Finish makes the object. Its name must not have been used before.
func (u *Upload) Finish(ctx context.Context) error {
	b := u.bucket
	if u.id == "" {
		return b.Write(ctx, u.name, u.unsent)
	}
	if len(u.unsent) > 0 {
		if err := u.sendPart(ctx); err != nil {
			return err
		}
	}
	return b.retry(ctx, "writing "+u.name, func(ctx context.Context) error {
		_, err := b.client.CompleteMultipartUpload(ctx, b.name, b.prefix+u.name, u.id, u.parts, minio.PutObjectOptions{})
		if codeOf(err) == "NoSuchUpload" { // An earlier try may have been carried out, and its answer lost.
			_, err = b.client.StatObject(ctx, b.name, b.prefix+u.name, minio.StatObjectOptions{})
		}
		return err
	})
}

// Abort tries once to drop the parts that were sent.
func (u *Upload) Abort(ctx context.Context) {
	if b := u.bucket; u.id != "" {
		_ = b.client.AbortMultipartUpload(ctx, b.name, b.prefix+u.name, u.id) // Or else AbortUploads does.
	}
}

// AbortUploads drops the parts of the unfinished uploads that it can find and that match. Some servers list none,
// and expire them by themselves, and some credentials may not.
func (b *Bucket) AbortUploads(ctx context.Context, match func(name string) bool) {
	ctx, cancel := context.WithTimeout(ctx, attemptTime)
	defer cancel()
	for found := range b.client.ListIncompleteUploads(ctx, b.name, b.prefix, false) {
		if name, ok := strings.CutPrefix(found.Key, b.prefix); found.Err == nil && ok && match(name) {
			(&Upload{bucket: b, name: name, id: found.UploadID}).Abort(ctx)
		}
	}
}
