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

// attemptTime is how long a request may stand still.
const attemptTime = time.Minute

// retry repeats a request until it succeeds, is refused, or has failed for too long.
func (b *Bucket) retry(ctx context.Context, what string, request func(context.Context) error) error {
	var failingSince time.Time
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 2*time.Second) {
		limit := cmp.Or(b.Timeout, attemptTime)
		attempt, cancel := untilStalled(ctx, limit)
		err := request(attempt)
		stall := context.Cause(attempt)
		cancel()
		if err == nil || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
		failingSince = cmp.Or(failingSince, time.Now())
		passing, err := isPassing(cmp.Or(stall, err)), b.explain(what, cmp.Or(stall, err))
		if !passing || b.Timeout > 0 && (stall != nil || time.Since(failingSince) > b.Timeout) {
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
	switch refusal.Code { // An error may come in an answer of 200, or for one key of many, and then has only this code.
	case "InternalError", "ServiceUnavailable", "SlowDown", "OperationAborted", "RequestTimeout", "ConditionalRequestConflict", "BadDigest", "IncompleteBody":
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
