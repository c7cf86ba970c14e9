package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"intentledger/internal/tools/bucket"
)

// A bucket has no locks. Instead, a writer replaces only the manifest that it last read or wrote, so its first
// write fences every earlier writer. Until then it removes nothing. No two runs use one name, so a late
// write of a fenced one replaces no file. See journal/buckets.md.
const (
	// quietFor is how long a manifest must have stayed as it is, before another writer takes over. A live one writes it sooner.
	quietFor = 4 * saveEvery
	// readersGet is how long a file stays after the manifest has dropped it, for a check or a restore that runs meanwhile.
	readersGet = 15 * time.Minute
	// Each request and each byte that is read may cost money.
	bucketPatrolEvery = 15 * time.Minute
	purgeEvery        = time.Minute
	// cleanUpWithin bounds what a command that is ending still sends.
	cleanUpWithin = 5 * time.Second
)

// A bucketStore is a prefix in a bucket. Its requests end with ctx.
type bucketStore struct {
	ctx    context.Context
	bucket *bucket.Bucket
	name   string // Of this run.

	version bucket.Version // Of the manifest. The Folder's lock guards it.
	readAt  time.Time
	writer  atomic.Bool // It has written the manifest.

	mu       sync.Mutex
	opened   map[string]int
	dropped  map[string]time.Time
	purgedAt time.Time
}

func newBucketStore(ctx context.Context, b *bucket.Bucket) *bucketStore {
	name := strings.ToLower(rand.Text()[:12])
	return &bucketStore{ctx: ctx, bucket: b, name: name, opened: map[string]int{}, dropped: map[string]time.Time{}}
}

func (s *bucketStore) String() string                  { return s.bucket.String() }
func (s *bucketStore) run() string                     { return s.name }
func (s *bucketStore) patrolEvery() time.Duration      { return bucketPatrolEvery }
func (s *bucketStore) outlastOutages()                 { s.bucket.Timeout = 0 }
func (s *bucketStore) list() (map[string]int64, error) { return s.bucket.List(s.ctx) }

func (s *bucketStore) readManifest() (data []byte, err error) {
	data, s.version, err = s.bucket.Read(s.ctx, manifestName)
	s.readAt = time.Now()
	return data, err
}

func (s *bucketStore) writeManifest(data []byte) error {
	first := !s.writer.Load()
	if first {
		if err := sleep(s.ctx, time.Until(s.readAt.Add(quietFor))); err != nil {
			return err
		}
	}
	version, err := s.bucket.Replace(s.ctx, manifestName, data, s.version)
	switch {
	case errors.Is(err, bucket.ErrChanged) && first:
		return fmt.Errorf("%s: another backup is writing to it; stop that one first", s)
	case errors.Is(err, bucket.ErrChanged):
		return s.takenOver()
	case err != nil:
		return err
	}
	if s.version = version; !first {
		return nil
	}
	if err := s.bucket.CheckReplace(s.ctx, manifestName, data); err != nil {
		return err
	}
	s.bucket.AbortUploads(s.ctx, func(name string) bool { return numberedName.MatchString(name) && !strings.Contains(name, s.name) })
	s.writer.Store(true)
	return nil
}

func (s *bucketStore) takenOver() error {
	return fmt.Errorf("%s: another backup has taken it over, or someone has changed %s", s, manifestName)
}

// missing tells damage from another backup's having removed the file.
func (s *bucketStore) missing(listed File) error {
	data, _, err := s.bucket.Read(s.ctx, manifestName)
	if err != nil {
		return err
	}
	switch present, err := parseManifest(data); {
	case err != nil:
		return err
	case s.writer.Load() && present.Run != s.name:
		return s.takenOver()
	case !s.writer.Load() && !present.names()[listed.Name]:
		return fmt.Errorf("%s is gone, and the latest %s does not list it. If a backup is writing to the bucket, stop that, and run this again", listed.Name, manifestName)
	}
	return damaged(listed.Name, "it is missing")
}

func (s *bucketStore) remove(names ...string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range names {
		s.dropped[name] = cmp.Or(s.dropped[name], time.Now())
	}
	return nil
}

func (s *bucketStore) purge(all bool) error { return s.purgeUnder(s.ctx, all) }

func (s *bucketStore) purgeUnder(ctx context.Context, all bool) error {
	due := s.due(all)
	if err := s.bucket.Remove(ctx, due); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range due {
		delete(s.dropped, name)
	}
	return nil
}

func (s *bucketStore) due(all bool) (names []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.writer.Load() || !all && time.Since(s.purgedAt) < purgeEvery {
		return nil
	}
	s.purgedAt = time.Now()
	for name, at := range s.dropped {
		if s.opened[name] == 0 && (all || time.Since(at) > readersGet) {
			names = append(names, name)
		}
	}
	return names
}

func (s *bucketStore) whileEnding(do func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), cleanUpWithin)
	defer cancel()
	do(ctx)
}

func (s *bucketStore) close() {
	s.whileEnding(func(ctx context.Context) { _ = s.purgeUnder(ctx, true) }) // Or else the next backup does.
}

func (s *bucketStore) create(name string) (unfinishedFile, error) {
	return upload{s, s.bucket.NewUpload(name)}, nil
}

type upload struct {
	store *bucketStore
	parts *bucket.Upload
}

func (u upload) append(data []byte) error { return u.parts.Append(u.store.ctx, data) }
func (u upload) finish() error            { return u.parts.Finish(u.store.ctx) }
func (u upload) discard()                 { u.store.whileEnding(u.parts.Abort) }

// open sends nothing, since the Folder's lock may be held.
func (s *bucketStore) open(listed File) (storedFile, error) {
	s.countOpened(listed.Name, 1)
	return &object{store: s, listed: listed}, nil
}

func (s *bucketStore) countOpened(name string, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.opened[name] += change; s.opened[name] == 0 {
		delete(s.opened, name)
	}
}
