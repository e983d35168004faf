//go:build external

// Package s3test runs SeaweedFS as an S3 server on the loopback interface, and proxies that inject faults.
package s3test

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// BucketName is the only bucket. Anyone may read its objects, but not list them.
const BucketName = "history"

// The access key "writer" may do everything, and "reader" may read. Each has the secret key NAME-secret.
const identities = `{"identities": [
	{"name": "writer", "credentials": [{"accessKey": "writer", "secretKey": "writer-secret"}], "actions": ["Admin"]},
	{"name": "reader", "credentials": [{"accessKey": "reader", "secretKey": "reader-secret"}], "actions": ["Read", "List"]},
	{"name": "anonymous", "actions": ["Read"]}]}`

// Server is a running S3 server.
type Server struct {
	URL    string
	Client *s3.Client
}

// StartServer starts a server, and replaces all AWS settings of the process with those of its writer. No request of
// an AWS library then reaches another host, including the metadata service.
func StartServer(t testing.TB) *Server {
	directory := t.TempDir()
	configPath, logPath := filepath.Join(directory, "identities.json"), filepath.Join(directory, "log")
	testutil.RequireNoError(t, os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{
		"server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-dir=" + directory, "-master.volumeSizeLimitMB=1024", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(directory, "f"), "-s3.localSocket=" + filepath.Join(directory, "s"),
	}
	server := &Server{}
	var listeners []net.Listener
	for _, component := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			listener := testutil.RequireValue(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
			arguments = append(arguments, fmt.Sprintf("-%s.%s=%d", component, flag, listener.Addr().(*net.TCPAddr).Port))
			listeners, server.URL = append(listeners, listener), "http://"+listener.Addr().String()
		}
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
			testutil.RequireNoError(t, os.Unsetenv(name))
		}
	}
	logFile := testutil.RequireValue(os.Create(logPath))
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), "weed", arguments...)
	command.Dir, command.Stderr, command.Env = directory, logFile, append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} // A test that times out runs no cleanup.
	for _, listener := range listeners {
		testutil.RequireNoError(t, listener.Close())
	}
	testutil.RequireNoError(t, command.Start())
	t.Cleanup(func() {
		if _ = command.Wait(); t.Failed() { // The end of the test has killed it.
			output := testutil.RequireValue(os.ReadFile(logPath))
			t.Logf("end of the log of the S3 server:\n%s", output[max(len(output)-2000, 0):])
		}
	})
	for name, value := range map[string]string{
		"AWS_EC2_METADATA_DISABLED": "true", "AWS_ENDPOINT_URL": server.URL,
		"AWS_ACCESS_KEY_ID": "writer", "AWS_SECRET_ACCESS_KEY": "writer-secret",
		"AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull,
	} {
		t.Setenv(name, value)
	}
	server.Client = s3.New(s3.Options{
		BaseEndpoint: &server.URL, UsePathStyle: true, Region: "us-east-1", RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider("writer", "writer-secret", ""),
	})
	testutil.WaitUntil(t, "the S3 server stores an object", func() bool {
		_, _ = server.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(BucketName)})
		return server.WriteObject(t, "ready", "content") == nil
	})
	return server
}

// WriteObject creates or replaces the object with key.
func (s *Server) WriteObject(t testing.TB, key, content string) error {
	_, err := s.Client.PutObject(t.Context(),
		&s3.PutObjectInput{Bucket: new(BucketName), Key: &key, Body: strings.NewReader(content)})
	return err
}

// ReadObjects returns the content of the objects below prefix, by the rest of their keys.
func (s *Server) ReadObjects(t testing.TB, prefix string) map[string]string {
	objects := map[string]string{}
	pages := s3.NewListObjectsV2Paginator(s.Client, &s3.ListObjectsV2Input{Bucket: new(BucketName), Prefix: new(prefix + "/")})
	for pages.HasMorePages() {
		for _, object := range testutil.RequireValue(pages.NextPage(t.Context())).Contents {
			body := testutil.RequireValue(s.Client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: new(BucketName), Key: object.Key})).Body
			objects[strings.TrimPrefix(*object.Key, prefix)] = string(testutil.RequireValue(io.ReadAll(body)))
			testutil.RequireNoError(t, body.Close())
		}
	}
	return objects
}

// Interceptor handles a request to a proxy. It passes the request on with server.
type Interceptor func(writer http.ResponseWriter, request *http.Request, server http.Handler)

// NewProxy returns a proxy of s that is not yet started.
func (s *Server) NewProxy(t testing.TB, intercept Interceptor) *httptest.Server {
	forwarder := httputil.NewSingleHostReverseProxy(testutil.RequireValue(url.Parse(s.URL)))
	forwarder.ErrorLog = log.New(io.Discard, "", 0)
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		intercept(writer, request, forwarder)
	}))
	proxy.Config.ErrorLog = forwarder.ErrorLog
	t.Cleanup(proxy.Close)
	return proxy
}

// UseProxy starts a proxy of s, which is the endpoint of the clients that are created next.
func (s *Server) UseProxy(t testing.TB, intercept Interceptor) {
	proxy := s.NewProxy(t, intercept)
	proxy.Start()
	t.Setenv("AWS_ENDPOINT_URL", proxy.URL)
}

// WriteError responds with an error of the S3 API.
func WriteError(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>injected</Message></Error>", code)
}
