package bucket

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// ErrChanged means that an object is no longer the version that was to be replaced.
var ErrChanged = errors.New("someone else has written it")

// attemptTime bounds one request, whose body is at most a few parts' size.
const attemptTime = time.Minute

// retry repeats a request until it succeeds, is refused, or has failed for too long.
func (b *Bucket) retry(ctx context.Context, what string, request func(context.Context) error) error {
	began := time.Now()
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		attempt, cancel := context.WithTimeout(ctx, cmp.Or(b.Timeout, attemptTime))
		err := request(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		passing := isPassing(err)
		if err = b.explain(what, err); !passing || b.Timeout > 0 && time.Since(began) > b.Timeout {
			return err
		}
		if b.Trouble != nil {
			b.Trouble(err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

func isPassing(err error) bool {
	refusal, answered := errors.AsType[minio.ErrorResponse](err)
	if !answered {
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		return !untrusted && !errors.Is(err, http.ErrSchemeMismatch)
	}
	switch refusal.Code {
	case "RequestTimeout", "ConditionalRequestConflict", "BadDigest", "IncompleteBody":
		return true
	}
	status := refusal.StatusCode
	return status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

func codeOf(err error) string {
	refusal, _ := errors.AsType[minio.ErrorResponse](err)
	return refusal.Code
}

// explain gives fs.ErrNotExist for a missing object, but not for a missing bucket.
func (b *Bucket) explain(what string, err error) error {
	switch codeOf(err) {
	case "NoSuchKey":
		err = fs.ErrNotExist
	case "PreconditionFailed":
		err = ErrChanged
	case "NoSuchBucket":
		err = fmt.Errorf("there is no bucket named %q; create it first", b.name)
	case "InvalidAccessKeyId", "SignatureDoesNotMatch":
		err = fmt.Errorf("the access key or its secret is wrong: %w", err)
	case "AccessDenied":
		err = fmt.Errorf("the credentials do not allow it: %w", err)
	case "AuthorizationHeaderMalformed", "PermanentRedirect":
		err = fmt.Errorf("AWS_REGION may be wrong: %w", err)
	}
	return fmt.Errorf("%s at %s: %w", what, b.client.EndpointURL().Host, err)
}
