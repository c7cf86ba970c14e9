package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"intentledger/internal/tools/backup"
	"intentledger/internal/tools/bucket"
)

// A place is a flag's value that names a backup: a local folder, or a prefix in a bucket.
type place struct{ text string }

func (p *place) String() string { return p.text }

func (p *place) Set(text string) error {
	if remotePlace.MatchString(text) && !bucket.IsURL(text) {
		return errors.New("it takes only a local path or s3://BUCKET/PREFIX; if it is local, begin it with ./")
	}
	p.text = text
	return nil
}

// create opens it for writing. A bucket's failures in passing go to progress, until the timeout has passed.
func (p *place) create(ctx context.Context, timeout time.Duration, progress *backup.Progress) (*backup.Folder, error) {
	if !bucket.IsURL(p.text) {
		return backup.Create(p.text)
	}
	return p.inBucket(ctx, timeout, progress, backup.CreateIn)
}

// open is create for reading.
func (p *place) open(ctx context.Context, timeout time.Duration, progress *backup.Progress) (*backup.Folder, error) {
	if !bucket.IsURL(p.text) {
		return backup.Open(p.text)
	}
	return p.inBucket(ctx, timeout, progress, backup.OpenIn)
}

func (p *place) inBucket(
	ctx context.Context, timeout time.Duration, progress *backup.Progress, open func(context.Context, *bucket.Bucket) (*backup.Folder, error),
) (folder *backup.Folder, err error) {
	b, err := bucket.Open(p.text, bucket.Patience{Timeout: timeout, Trouble: func(err error) { progress.Trouble.Store(&err) }})
	if err != nil {
		return nil, usageError{err}
	}
	err = withProgress(func() (err error) {
		folder, err = open(ctx, b)
		return err
	}, func() string { return fmt.Sprintf("Waiting for %s.%s", b, lastTrouble(progress)) })
	return folder, err
}
