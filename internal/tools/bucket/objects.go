package bucket

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A Version is an object's ETag. The zero one stands for no object.
type Version string

// List returns each object's size. What lies deeper is listed as one name that ends in a slash.
func (b *Bucket) List(ctx context.Context) (map[string]int64, error) {
	var sizes map[string]int64
	err := b.retry(ctx, "listing", func(ctx context.Context) error {
		sizes = map[string]int64{}
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
			if object.Err != nil {
				return object.Err
			}
			if object.Key != b.prefix { // A console makes that one, to show an empty folder.
				sizes[strings.TrimPrefix(object.Key, b.prefix)] = object.Size
			}
		}
		return ctx.Err()
	})
	return sizes, err
}

// Read returns all of a small object.
func (b *Bucket) Read(ctx context.Context, name string) (data []byte, version Version, err error) {
	err = b.retry(ctx, "reading "+name, func(ctx context.Context) error {
		body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		version = Version(info.ETag)
		data, err = io.ReadAll(body)
		return err
	})
	return data, version, err
}

// ErrTooShort means that an object ends before the range that was asked for begins.
var ErrTooShort = errors.New("it is too short")

// ReadRange returns the bytes from one offset up to another, and the size of the whole object.
func (b *Bucket) ReadRange(ctx context.Context, name string, from, to int64) (data []byte, size int64, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(from, to-1); err != nil {
		return nil, 0, err
	}
	err = b.retry(ctx, "reading "+name, func(ctx context.Context) error {
		body, info, header, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		_, whole, _ := strings.Cut(header.Get("Content-Range"), "/")
		if size, err = strconv.ParseInt(whole, 10, 64); err != nil {
			size = info.Size // A server may answer a range that covers the object with the object.
		}
		data = make([]byte, max(min(to, size)-from, 0))
		_, err = io.ReadFull(body, data)
		return err
	})
	if codeOf(err) == "InvalidRange" {
		err = ErrTooShort
	}
	return data, size, err
}

// Write makes an object in one step.
func (b *Bucket) Write(ctx context.Context, name string, data []byte) error {
	_, err := b.put(ctx, name, data, minio.PutObjectOptions{})
	return err
}

// Replace writes an object only if it is still the old version, and otherwise fails with ErrChanged.
func (b *Bucket) Replace(ctx context.Context, name string, data []byte, old Version) (Version, error) {
	version, err := b.put(ctx, name, data, onlyOver(old))
	if !errors.Is(err, ErrChanged) {
		return version, err
	}
	// An earlier try may have been carried out, and its answer lost.
	present, version, readErr := b.Read(ctx, name)
	if readErr == nil && !bytes.Equal(present, data) {
		return "", err
	}
	return version, readErr
}

// CheckReplace fails unless the server refuses to replace a wrong version. The object must hold the data.
func (b *Bucket) CheckReplace(ctx context.Context, name string, data []byte) error {
	switch _, err := b.put(ctx, name, data, onlyOver(Version(strings.Repeat("0", 2*md5.Size)))); {
	case errors.Is(err, ErrChanged):
		return nil
	case err != nil:
		return err
	}
	return fmt.Errorf("the server at %s ignores If-Match on a write, so nothing would keep two writers apart", b.client.EndpointURL().Host)
}

func onlyOver(old Version) (options minio.PutObjectOptions) {
	if old == "" {
		options.SetMatchETagExcept("*")
	} else {
		options.SetMatchETag(string(old))
	}
	return options
}

func (b *Bucket) put(ctx context.Context, name string, data []byte, options minio.PutObjectOptions) (version Version, err error) {
	options.DisableContentSha256 = true // Not every server reads a body that is signed in chunks.
	err = b.retry(ctx, "writing "+name, func(ctx context.Context) error {
		info, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), contentMD5(data), "", options)
		version = Version(info.ETag)
		return err
	})
	return version, err
}

// contentMD5 has the server refuse a body that was damaged on its way.
func contentMD5(data []byte) string {
	sum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(sum[:])
}

// Remove passes over the objects that are gone already.
func (b *Bucket) Remove(ctx context.Context, names []string) error {
	const mostInARequest = 1000
	for batch := range slices.Chunk(names, mostInARequest) {
		var objects []minio.ObjectInfo
		for _, name := range batch {
			objects = append(objects, minio.ObjectInfo{Key: b.prefix + name})
		}
		err := b.retry(ctx, "removing files", func(ctx context.Context) error {
			results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(objects), minio.RemoveObjectsOptions{})
			if err != nil {
				return err
			}
			for result := range results {
				if result.Err != nil {
					return result.Err
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}
