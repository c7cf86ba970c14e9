package bucket

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// A server answers each request with 200 and a body.
type server func(*http.Request) (body string, err error)

func (s server) RoundTrip(r *http.Request) (*http.Response, error) {
	body, err := s(r)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader(body)), Request: r}, nil
}

func (s server) bucket(t *testing.T, timeout time.Duration) *Bucket {
	client, err := minio.NewCore("127.0.0.1:1", &minio.Options{Creds: credentials.NewStaticV4("a", "b", ""), Region: "r", MaxRetries: 1, Transport: watchedTransport{s}})
	if err != nil {
		t.Fatal(err)
	}
	return &Bucket{client: client, name: "backups", Patience: Patience{Timeout: timeout}}
}

func TestARequestIsGivenUpOnlyWhenItStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := func(pause time.Duration) server {
			return func(r *http.Request) (string, error) {
				for piece := make([]byte, 1000); ; {
					if _, err := r.Body.Read(piece); err != nil {
						return "", nil
					}
					select {
					case <-r.Context().Done():
						return "", r.Context().Err()
					case <-time.After(pause):
					}
				}
			}
		}
		data := make([]byte, 100_000)
		if err := link(10*time.Second).bucket(t, time.Minute).Write(t.Context(), "file", data); err != nil {
			t.Errorf("over a thin link: %v", err)
		}
		began := time.Now()
		if err := link(time.Hour).bucket(t, time.Minute).Write(t.Context(), "file", data); !errors.Is(err, context.DeadlineExceeded) || time.Since(began) != time.Minute {
			t.Errorf("over a dead link, after %v: %v", time.Since(began), err)
		}
	})
}

func TestAnErrorInAnAnswerOf200IsTriedAgain(t *testing.T) {
	const failure = "<Error><Key>file</Key><Code>InternalError</Code><Message>Please try again.</Message></Error>"
	failsOnce := func(bad, good string) *Bucket {
		answers := []string{bad, good}
		t.Cleanup(func() {
			if len(answers) > 0 {
				t.Errorf("%q was never asked for", answers)
			}
		})
		return server(func(*http.Request) (body string, _ error) {
			body, answers = answers[0], answers[1:]
			return body, nil
		}).bucket(t, time.Minute)
	}
	if err := failsOnce("<DeleteResult>"+failure+"</DeleteResult>", "<DeleteResult></DeleteResult>").Remove(t.Context(), []string{"file"}); err != nil {
		t.Errorf("removing: %v", err)
	}
	upload := failsOnce(failure, "<CompleteMultipartUploadResult><Bucket>backups</Bucket></CompleteMultipartUploadResult>").NewUpload("file")
	upload.id = "begun"
	if err := upload.Finish(t.Context()); err != nil {
		t.Errorf("finishing: %v", err)
	}
}
