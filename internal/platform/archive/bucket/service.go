package bucket

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/logging"

	"github.com/ciderlane/fedledger/internal/network/transport"
	"github.com/ciderlane/fedledger/internal/platform/archive"
)

const (
	// connectTimeout limits the search for credentials, and a writer's first request.
	connectTimeout = 15 * time.Second
	// stallTimeout closes a connection that has moved no byte in either direction.
	stallTimeout = time.Minute
	// maxIdleConnectionCount matches the blob workers of an audit.
	maxIdleConnectionCount = 128
	// codeNoSuchUpload follows a lost response to the completion of a multipart upload, or the expiry of its parts.
	codeNoSuchUpload = "NoSuchUpload"
)

// newService returns a client with the settings of the AWS_* variables and the shared configuration files.
func newService(ctx context.Context) (*s3.Client, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	settings, err := config.LoadDefaultConfig(ctx, config.WithDefaultRegion("us-east-1"),
		config.WithLogger(logging.Nop{}), config.WithHTTPClient(awshttp.NewBuildableClient()))
	if err != nil {
		return nil, fmt.Errorf("%w: load the AWS configuration: %w", archive.ErrUnusable, err)
	}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil { // Their provider may be a service that is down.
		return nil, fmt.Errorf("%w: no AWS credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or "+
			"AWS_PROFILE: %w", archive.ErrUnreachable, err)
	}
	// Freeze keeps the service client from replacing the dialer.
	settings.HTTPClient = settings.HTTPClient.(*awshttp.BuildableClient).WithTransportOptions(func(t *http.Transport) {
		dial := t.DialContext
		t.MaxIdleConns, t.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
		t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return deadlineConnection{connection}, nil
		}
	}).Freeze()
	return s3.NewFromConfig(settings, func(options *s3.Options) {
		// Other servers than those of AWS rarely have a DNS name for each bucket.
		options.UsePathStyle = options.BaseEndpoint != nil
		// Every file is verified against the ledger, which tells a damaged one from an interrupted response.
		options.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	}), nil
}

// deadlineConnection applies stallTimeout. The read timeout of the SDK would also end an upload that progresses.
type deadlineConnection struct{ net.Conn }

func (c deadlineConnection) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // The read reports a closed connection.
	return c.Conn.Read(buffer)
}

func (c deadlineConnection) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(stallTimeout)) // The write reports a closed connection.
	return c.Conn.Write(data)
}

// getStatus returns the HTTP status of the response that caused err, or zero.
func getStatus(err error) int {
	if response, hasResponse := errors.AsType[*awshttp.ResponseError](err); hasResponse {
		return response.HTTPStatusCode()
	}
	return 0
}

// classifyError converts an error of the SDK, which may be nil. The result matches fs.ErrNotExist only for a
// missing key.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	message, code := err.Error(), ""
	if refusal, isRefusal := errors.AsType[smithy.APIError](err); isRefusal {
		code = refusal.ErrorCode()
		message = fmt.Sprintf("%s: %s", code, cmp.Or(refusal.ErrorMessage(), http.StatusText(getStatus(err))))
	}
	message = transport.SanitizeText(message)
	switch status := getStatus(err); {
	case code == "NoSuchKey":
		return fs.ErrNotExist
	case errors.Is(err, context.Canceled):
		return context.Canceled
	case errors.Is(err, context.DeadlineExceeded), retry.NewStandard().IsErrorRetryable(err), code == codeNoSuchUpload:
		return fmt.Errorf("%w: %s", archive.ErrUnreachable, message)
	case status == http.StatusMovedPermanently, code == "AuthorizationHeaderMalformed":
		return fmt.Errorf("%w: %s; set AWS_REGION to the region of the bucket", archive.ErrUnusable, message)
	case status == http.StatusForbidden, status == http.StatusUnauthorized:
		return fmt.Errorf("%w: %s; check the AWS credentials and their permissions", archive.ErrUnusable, message)
	case code == "NoSuchBucket", code == "InvalidBucketName":
		return fmt.Errorf("%w: %s", archive.ErrUnusable, message)
	default:
		return errors.New(message)
	}
}
