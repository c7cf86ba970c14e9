// Package bucket reads and writes the objects under one prefix of an S3 bucket. It repeats what fails in passing.
package bucket

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const scheme = "s3://"

// IsURL reports whether a place is a bucket's, and not a folder's.
func IsURL(place string) bool { return strings.HasPrefix(place, scheme) }

// A Bucket names its objects without the prefix.
type Bucket struct {
	client       *minio.Core
	name, prefix string
	Patience
}

// Patience says how a request that fails in passing is repeated.
type Patience struct {
	Timeout time.Duration // How long it may go on failing. Zero is for ever.
	Trouble func(error)   // Is told of each failure, unless it is nil.
}

// Open takes s3://BUCKET/PREFIX, and the rest from the variables that AWS's own tools read. It sends nothing.
// It assumes no host: without a region or an endpoint it fails, and it asks a service for credentials only if a variable names one.
func Open(place string, patience Patience) (*Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(place, scheme), "/")
	if strings.ContainsAny(place, "?#@") {
		return nil, errors.New("a bucket's URL is s3://BUCKET/PREFIX, with no key or option; those go in AWS_ACCESS_KEY_ID, AWS_ENDPOINT_URL and the like")
	}
	if err := s3utils.CheckValidBucketNameStrict(name); err != nil {
		return nil, fmt.Errorf("%q is no bucket's name, and a server's address goes in AWS_ENDPOINT_URL: %w", name, err)
	}
	if prefix = strings.TrimSuffix(prefix, "/"); prefix != "" {
		if slices.ContainsFunc(strings.Split(prefix, "/"), func(part string) bool { return part == "" || part == "." || part == ".." }) {
			return nil, fmt.Errorf(`the prefix %q has a part that is empty, "." or ".."`, prefix)
		}
		prefix += "/"
	}
	region := cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"))
	server, err := endpoint(region)
	if err != nil {
		return nil, err
	}
	keys, err := findCredentials()
	if err != nil {
		return nil, err
	}
	options := &minio.Options{Creds: keys, Secure: server.Scheme == "https", Region: cmp.Or(region, "us-east-1"), MaxRetries: 1}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	options.Transport = watchedTransport{transport}
	client, err := minio.NewCore(server.Host, options)
	if err != nil {
		return nil, err
	}
	return &Bucket{client: client, name: name, prefix: prefix, Patience: patience}, nil
}

func endpoint(region string) (*url.URL, error) {
	given := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	switch {
	case given == "" && region == "":
		return nil, errors.New("set AWS_REGION for a bucket at AWS, or AWS_ENDPOINT_URL for one elsewhere")
	case given == "":
		return &url.URL{Scheme: "https", Host: "s3.amazonaws.com"}, nil // The library picks the region's host.
	}
	server, err := url.Parse(given)
	if err != nil || server.Scheme != "http" && server.Scheme != "https" || server.Host == "" || strings.Trim(server.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must be like https://HOST:PORT", given)
	}
	return server, nil
}

func findCredentials() (*credentials.Credentials, error) {
	isSet := func(name string) bool { return os.Getenv(name) != "" }
	if isSet("AWS_ACCESS_KEY_ID") != isSet("AWS_SECRET_ACCESS_KEY") {
		return nil, errors.New("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if isSet("AWS_ACCESS_KEY_ID") {
		return credentials.NewEnvAWS(), nil
	}
	role := &credentials.IAM{Client: &http.Client{Timeout: 10 * time.Second}}
	if slices.ContainsFunc([]string{"AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"}, isSet) {
		return credentials.New(role), nil
	}
	if role.Endpoint = os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"); role.Endpoint != "" {
		return credentials.New(role), nil
	}
	file := credentials.NewFileAWSCredentials("", "")
	if found, err := file.GetWithContext(nil); err != nil || found.AccessKeyID == "" {
		return nil, errors.New("found no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or see docs/backup.md for files and roles")
	}
	return file, nil
}

func (b *Bucket) String() string { return strings.TrimSuffix(scheme+b.name+"/"+b.prefix, "/") }
