// Package bucket keeps archives in S3-compatible storage, with one object for each file of a local archive.
//
// A bucket has no lock that ends with its holder, and a lease would neither stop a paused writer nor let a killed
// one resume at once. Writers are therefore not excluded. Instead, the object archive.PathLock permanently records
// their one purpose, and each object whose content can differ between them changes by conditional writes.
// See journal/object-storage.md.
package bucket

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/ciderlane/fedledger/internal/network/flow"
	"github.com/ciderlane/fedledger/internal/network/transport/httpclient"
	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/durable"
	"github.com/ciderlane/fedledger/internal/platform/notify"
)

// Scheme starts the location s3://BUCKET/PREFIX.
const Scheme = "s3"

const (
	// maxUpdatedSize limits the object of UpdateFile. The lock holds the list of an export's rounds.
	maxUpdatedSize = 128 << 20
	// maxConflictCount ends an update on a server whose conditions never hold.
	maxConflictCount = 20
)

var retryBackoff = flow.Backoff{Min: 100 * time.Millisecond, Max: 10 * time.Second}

// Options configures a Bucket.
type Options struct {
	// MaxRetryCount limits the repetitions of one request, which are up to 10 s apart. Zero is no limit.
	MaxRetryCount int
	// OnOutage, unless nil, receives the error of a repeated request, at most once per minute.
	OnOutage func(error)
}

// Bucket is the archive.Storage of a prefix.
type Bucket struct {
	// ctx ends all requests.
	ctx     context.Context
	options Options
	service *s3.Client
	// prefix is empty, or has a final slash.
	name, prefix string
	// claim is the line that Lock has recorded.
	claim []byte
	// outageTime is the Unix time of the last call of Options.OnOutage.
	outageTime atomic.Int64
	// hasFailed keeps later requests from repeating the wait of one that has exceeded Options.MaxRetryCount.
	hasFailed atomic.Bool
}

// Open returns the storage at location, which starts with Scheme. It fails quickly unless the bucket can be listed.
// Later requests are repeated through outages and throttling.
func Open(ctx context.Context, location string, options Options) (_ *Bucket, err error) {
	b := &Bucket{options: options}
	b.name, b.prefix, _ = strings.Cut(strings.TrimRight(strings.TrimPrefix(location, Scheme+"://"), "/")+"/", "/")
	// Servers differ in how they normalize other keys, and no directory could hold their copy.
	if strings.ContainsAny(b.name, ":@?# ") || !fs.ValidPath(b.name+"/"+b.prefix+"v1") {
		return nil, fmt.Errorf("%w: the URL is %.200q, expected s3://BUCKET/PREFIX without an empty, \".\" or \"..\" "+
			"element; AWS_ENDPOINT_URL selects the server", archive.ErrUnusable, location)
	}
	if b.service, err = newService(ctx); err != nil {
		return nil, fmt.Errorf("%s: %w", b, err)
	}
	var cancel context.CancelFunc
	b.ctx, cancel = context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	if _, err := b.HasFiles(); err != nil {
		return nil, err
	}
	b.ctx, b.service = ctx, s3.New(b.service.Options(), func(options *s3.Options) {
		options.RetryMaxAttempts, options.Retryer = 0, retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.RateLimiter = math.MaxInt32, ratelimit.None
			options.Backoff = retry.BackoffDelayerFunc(b.planRetry)
		})
	})
	return b, nil
}

// planRetry returns the delay after the failureCount failures of a request, the last of which was err, or else err.
func (b *Bucket) planRetry(failureCount int, err error) (time.Duration, error) {
	if b.options.MaxRetryCount > 0 && failureCount > b.options.MaxRetryCount || b.hasFailed.Load() {
		b.hasFailed.Store(true)
		return 0, err
	}
	now, last := time.Now().Unix(), b.outageTime.Load()
	if b.options.OnOutage != nil && failureCount > 1 && now-last >= 60 && b.outageTime.CompareAndSwap(last, now) {
		b.options.OnOutage(b.wrapError("write", "", err))
	}
	return retryBackoff.DrawDelay(max(failureCount-1, 0)), nil
}

// waitForRetry applies planRetry to a failure that the SDK does not repeat.
func (b *Bucket) waitForRetry(failureCount int, err error) error {
	delay, err := b.planRetry(failureCount, err)
	if err != nil {
		return err
	}
	return notify.WaitForDuration(b.ctx, delay)
}

func (b *Bucket) String() string { return strings.TrimSuffix(Scheme+"://"+b.name+"/"+b.prefix, "/") }

func (b *Bucket) getKey(urlPath string) *string { return new(b.prefix + urlPath[1:]) }

// wrapError converts an error of the SDK, which may be nil.
func (b *Bucket) wrapError(operation, urlPath string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s%s: %w", operation, b, urlPath, classifyError(err))
}

// HasFiles implements archive.Storage. It ignores the empty objects with which consoles mark directories.
func (b *Bucket) HasFiles() (bool, error) {
	list, err := b.service.ListObjectsV2(b.ctx,
		&s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, MaxKeys: new(int32(10))})
	return err == nil && slices.ContainsFunc(list.Contents, func(object types.Object) bool {
		key := aws.ToString(object.Key)
		return !strings.HasSuffix(key, "/") && key != *b.getKey(archive.PathLock)
	}), b.wrapError("list", "", err)
}

func (b *Bucket) getObject(urlPath string) (*s3.GetObjectOutput, error) {
	object, err := b.service.GetObject(b.ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.getKey(urlPath)})
	return object, b.wrapError("read", urlPath, err)
}

// OpenFile implements archive.Storage.
func (b *Bucket) OpenFile(urlPath string) (io.ReadCloser, error) {
	object, err := b.getObject(urlPath)
	if err != nil {
		return nil, err
	}
	return object.Body, nil
}

// ReadFile implements archive.Storage.
func (b *Bucket) ReadFile(urlPath string, maxSize int) ([]byte, error) {
	data, _, err := b.readVersion(urlPath, maxSize)
	return data, err
}

// readVersion returns an object with its ETag. The SDK does not repeat a request whose body is interrupted.
func (b *Bucket) readVersion(urlPath string, maxSize int) ([]byte, *string, error) {
	for failureCount := 1; ; failureCount++ {
		object, err := b.getObject(urlPath)
		if err != nil {
			return nil, nil, err
		}
		data, err := httpclient.ReadLimited(object.Body, maxSize)
		if _ = object.Body.Close(); err == nil || aws.ToInt64(object.ContentLength) > int64(maxSize) {
			return data, object.ETag, b.wrapError("read", urlPath, err)
		}
		if err := b.waitForRetry(failureCount, err); err != nil {
			return nil, nil, b.wrapError("read", urlPath, err)
		}
	}
}

// WriteFile implements archive.Storage.
func (b *Bucket) WriteFile(urlPath string, data []byte) error {
	_, err := b.service.PutObject(b.ctx,
		&s3.PutObjectInput{Bucket: &b.name, Key: b.getKey(urlPath), Body: bytes.NewReader(data)})
	return b.wrapError("write", urlPath, err)
}

// WriteParts implements archive.Storage. The parts arrive in any order, so they are collected in a scratch file.
func (b *Bucket) WriteParts(urlPath string, size int64, writeContent func(io.WriterAt) error) error {
	scratch, err := durable.CreateScratch("", int(size))
	if err != nil {
		return err
	}
	defer scratch.Close()
	if err := writeContent(scratch); err != nil {
		return err
	}
	uploader := transfermanager.New(uploadService{b.service}, func(options *transfermanager.Options) {
		options.RequestChecksumCalculation = b.service.Options().RequestChecksumCalculation
	})
	for failureCount := 1; ; failureCount++ {
		_, err := uploader.UploadObject(b.ctx, &transfermanager.UploadObjectInput{
			Bucket: &b.name, Key: b.getKey(urlPath), Body: io.NewSectionReader(scratch, 0, size),
		})
		if refusal, isRefusal := errors.AsType[smithy.APIError](err); !isRefusal || refusal.ErrorCode() != codeNoSuchUpload {
			return b.wrapError("write", urlPath, err)
		}
		if err := b.waitForRetry(failureCount, err); err != nil {
			return b.wrapError("write", urlPath, err)
		}
	}
}

// uploadService ignores a failed abort, whose error would replace the cause of the abort.
type uploadService struct{ *s3.Client }

func (s uploadService) AbortMultipartUpload(ctx context.Context, input *s3.AbortMultipartUploadInput,
	options ...func(*s3.Options),
) (*s3.AbortMultipartUploadOutput, error) {
	output, _ := s.Client.AbortMultipartUpload(ctx, input, options...) // A lifecycle rule removes the parts.
	return output, nil
}

// UpdateFile implements archive.Storage. If the response to a successful write is lost, its repetition conflicts,
// and update then receives its own result.
func (b *Bucket) UpdateFile(urlPath string, update func([]byte) ([]byte, error)) error {
	for conflictCount := 0; ; conflictCount++ {
		current, version, err := b.readVersion(urlPath, maxUpdatedSize)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		data, err := update(current)
		if err != nil || current != nil && bytes.Equal(data, current) {
			return err
		}
		if err = b.replaceVersion(urlPath, version, data); !isConflict(err) || conflictCount == maxConflictCount {
			return b.wrapError("write", urlPath, err)
		}
	}
}

// replaceVersion writes an object if it has the ETag version, or is missing and version is nil.
func (b *Bucket) replaceVersion(urlPath string, version *string, data []byte) error {
	input := &s3.PutObjectInput{Bucket: &b.name, Key: b.getKey(urlPath), Body: bytes.NewReader(data), IfMatch: version}
	if version == nil {
		input.IfNoneMatch = new("*")
	}
	_, err := b.service.PutObject(b.ctx, input)
	return err
}

func isConflict(err error) bool {
	return getStatus(err) == http.StatusPreconditionFailed || getStatus(err) == http.StatusConflict
}

// RemoveFile implements archive.Storage.
func (b *Bucket) RemoveFile(urlPath string) error {
	_, err := b.service.DeleteObject(b.ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.getKey(urlPath)})
	return b.wrapError("remove", urlPath, err)
}
