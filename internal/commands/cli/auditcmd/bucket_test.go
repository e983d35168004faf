//go:build external

package auditcmd_test

import (
	"bytes"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ciderlane/fedledger/internal/platform/archive"
	"github.com/ciderlane/fedledger/internal/platform/archive/bucket"
	"github.com/ciderlane/fedledger/internal/testing/clitest"
	"github.com/ciderlane/fedledger/internal/testing/s3test"
	"github.com/ciderlane/fedledger/internal/testing/testchain"
	"github.com/ciderlane/fedledger/internal/testing/testhistory"
	"github.com/ciderlane/fedledger/internal/testing/testutil"
)

// bucketFixture has one history at two times, so that writers can have different heads.
type bucketFixture struct {
	*s3test.Server
	// earlierURL serves rounds 1 and 2, and laterURL rounds 1 to 4.
	earlierURL, laterURL string
}

func TestExternalArchiveInABucket(t *testing.T) {
	t.Chdir(t.TempDir())
	clitest.SetDialContext(t, func(ctx context.Context, network, address string) (net.Conn, error) {
		if !strings.HasPrefix(address, "127.0.0.1:") {
			t.Errorf("a command dials %s, expected only the servers of the test", address)
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	})
	f := &bucketFixture{Server: s3test.StartServer(t)}
	for roundCount, url := range map[int]*string{1: &f.earlierURL, 3: &f.laterURL} {
		history := testhistory.New(testchain.Options{UnitCount: 3, Config: testchain.NewConfig(3)})
		history.AppendRounds(1)
		history.AppendNext(history.SignDepotReplacement(1, "replacement"))
		history.AppendRounds(roundCount)
		*url = history.StartServer(t, nil)
		testutil.RequireNoError(t, os.WriteFile("genesis.json", testutil.RequireValue(history.Network.FormatFile()), 0o600))
	}
	t.Run("layout", f.testLayout)
	t.Run("settings", f.testSettings)
	t.Run("refusals", f.testRefusals)
	t.Run("faults", f.testFaults)
	t.Run("outage", f.testOutage)
	t.Run("killed writer", f.testKilledWriter)
	t.Run("two writers", f.testTwoWriters)
	t.Run("large file", f.testLargeFile)
	t.Run("multipart faults", f.testMultipartFaults)
	t.Run("concurrent updates", f.testConcurrentUpdates)
}

func formatLocation(prefix string) string { return "s3://" + s3test.BucketName + "/" + prefix }

func (f *bucketFixture) formatWriter(flags, location string) string {
	return fmt.Sprintf("archive --store %s --output %s %s", f.laterURL, location, flags)
}

var archiveKinds = map[string]string{"export": "--last-round 4", "continuous": "--follow --last-round 4"}

func (f *bucketFixture) testLayout(t *testing.T) {
	for kind, flags := range archiveKinds {
		prefix := "layout/ä+%20#?/" + kind
		clitest.RequireOutput(t, 0, "wrote the archive", f.formatWriter(flags, formatLocation(prefix)+"/"))
		clitest.RequireOutput(t, 0, "wrote the archive", f.formatWriter(flags, kind))
		expected, actual := map[string]string{}, f.ReadObjects(t, prefix)
		testutil.RequireNoError(t, fs.WalkDir(os.DirFS(kind), "v1", func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				expected["/"+path] = string(testutil.RequireValue(os.ReadFile(filepath.Join(kind, path))))
			}
			return err
		}))
		expected["/lock"] = actual["/lock"]
		testutil.RequireEqual(t, "keys", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
		for path := range expected { // An index has the time of its writer.
			if actual[path] != expected[path] && path != "/v1/index" && path != "/v1/archive" {
				t.Errorf("object %s differs from the local file", path)
			}
		}

		auditLine := "audit --state state --archive " + formatLocation(prefix)
		clitest.RequireOutput(t, 0, " s: 4 rounds", auditLine)
		clitest.RequireOutput(t, 0, "an earlier audit verified", auditLine)
		clitest.RequireOutput(t, 0, " s: 4 rounds", "audit --archive "+f.URL+"/history/layout/%C3%A4%2B%2520%23%3F/"+kind)
		clitest.RequireOutput(t, 0, "", "model get --round 2 --output model-"+kind+" --store "+formatLocation(prefix))
	}

	// The copy of a local archive has an empty lock, which a refused writer does not claim.
	clitest.RequireOutput(t, 0, "", f.formatWriter("--follow --last-round 2", formatLocation("copy")))
	testutil.RequireNoError(t, f.WriteObject(t, "copy/lock", ""))
	clitest.RequireOutput(t, 2, "holds a continuous archive", f.formatWriter("", formatLocation("copy")))
	clitest.RequireOutput(t, 0, "round 4", f.formatWriter(archiveKinds["continuous"], formatLocation("copy")))
}

// The profile names the credentials, the region, the endpoint and its certificate.
func (f *bucketFixture) testSettings(t *testing.T) {
	proxy := f.NewProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if !strings.Contains(request.Header.Get("Authorization"), "/eu-north-1/s3/") {
			s3test.WriteError(writer, http.StatusMovedPermanently, "PermanentRedirect")
			return
		}
		server.ServeHTTP(writer, request)
	})
	proxy.StartTLS()
	testutil.RequireNoError(t, os.WriteFile("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: proxy.Certificate().Raw}), 0o600))
	profile := "endpoint_url = " + proxy.URL + "\naws_access_key_id = writer\naws_secret_access_key = writer-secret\n"
	testutil.RequireNoError(t, os.WriteFile("config", []byte("[profile untrusted]\n"+profile+
		"[profile regionless]\nca_bundle = ca.pem\n"+profile+"[profile complete]\nca_bundle = ca.pem\nregion = eu-north-1\n"+profile), 0o600))
	t.Setenv("AWS_CONFIG_FILE", "config")
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	for _, name := range []string{"AWS_ENDPOINT_URL", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		t.Setenv(name, "")
	}
	commandLine := f.formatWriter(archiveKinds["continuous"], formatLocation("settings"))
	t.Setenv("AWS_PROFILE", "unknown")
	clitest.RequireOutput(t, 2, "unknown", commandLine)
	t.Setenv("AWS_PROFILE", "untrusted")
	clitest.RequireOutput(t, 3, "certificate", commandLine)
	t.Setenv("AWS_PROFILE", "regionless")
	clitest.RequireOutput(t, 2, "set AWS_REGION", commandLine)
	t.Setenv("AWS_PROFILE", "complete")
	clitest.RequireOutput(t, 0, "wrote the archive", commandLine)
	clitest.RequireOutput(t, 0, " s: 4 rounds", "audit --archive "+formatLocation("settings"))
}

func (f *bucketFixture) testRefusals(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	location, flags := formatLocation("refusals"), archiveKinds["continuous"]
	clitest.RequireOutput(t, 0, "", f.formatWriter("--follow --last-round 1", location))
	expected := f.ReadObjects(t, "refusals")
	requireRefusal := func(expectedCode int, expectedText, location string) {
		t.Helper()
		clitest.RequireOutput(t, expectedCode, expectedText, f.formatWriter(flags, location))
		clitest.RequireOutput(t, 3, expectedText, "audit --archive "+location)
	}
	requireRefusal(2, "NoSuchBucket", "s3://missing/prefix")
	for _, invalid := range []string{"s3://", "s3:///prefix", "s3://127.0.0.1:9/history", "s3://history//a", "s3://history/../a"} {
		clitest.RequireOutput(t, 2, "expected s3://BUCKET/PREFIX", f.formatWriter(flags, invalid))
	}
	clitest.RequireOutput(t, 3, "neither a head nor the index", "audit --archive "+formatLocation("empty"))
	testutil.RequireNoError(t, f.WriteObject(t, "occupied/notes.txt", "text"))
	clitest.RequireOutput(t, 2, "neither empty nor an archive", f.formatWriter(flags, formatLocation("occupied")))
	testutil.RequireEqual(t, "objects", f.ReadObjects(t, "occupied"), map[string]string{"/notes.txt": "text"})

	other := testhistory.New(testchain.Options{UnitCount: 5, Config: testchain.NewConfig(5)})
	other.AppendRounds(1)
	testutil.RequireNoError(t, os.WriteFile("other.json", testutil.RequireValue(other.Network.FormatFile()), 0o600))
	clitest.RequireOutput(t, 2, "holds an archive of network", "archive --follow --genesis other.json --output "+location+" --store "+other.StartServer(t, nil))
	clitest.RequireOutput(t, 1, "another network", "audit --genesis other.json --archive "+location)

	for _, condition := range []string{"If-Match", "If-None-Match"} {
		f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
			if request.Header.Get(condition) == "" || len(f.ReadObjects(t, condition)) == 0 {
				server.ServeHTTP(writer, request)
			}
		})
		clitest.RequireOutput(t, 2, "does not enforce", f.formatWriter(flags, formatLocation(condition)))
	}

	// AWS denies a missing key to a reader that may not list the bucket.
	f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if strings.HasSuffix(request.URL.Path, "/head") {
			s3test.WriteError(writer, http.StatusForbidden, "AccessDenied")
			return
		}
		server.ServeHTTP(writer, request)
	})
	t.Setenv("AWS_ACCESS_KEY_ID", "reader")
	requireRefusal(2, "SignatureDoesNotMatch", location)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "reader-secret")
	clitest.RequireOutput(t, 0, "audit passed", "audit --archive "+location)
	clitest.RequireOutput(t, 2, "AccessDenied", f.formatWriter(flags, location))
	closed := httptest.NewServer(nil)
	closed.Close()
	t.Setenv("AWS_ENDPOINT_URL", closed.URL)
	requireRefusal(3, "connection refused", location)
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "")
	requireRefusal(3, "no AWS credentials", location)
	testutil.RequireEqual(t, "objects", f.ReadObjects(t, "refusals"), expected)
}

// After the first request of a command, every second one for an object fails:
// it is throttled, it is lost, or its response is lost or truncated.
func (f *bucketFixture) testFaults(t *testing.T) {
	var requestCounts sync.Map
	var faultCount atomic.Int64
	f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		count, _ := requestCounts.LoadOrStore(request.Method+request.URL.Path, new(atomic.Int64))
		isFirst := request.URL.Query().Has("list-type") || request.Method == http.MethodGet && strings.HasSuffix(request.URL.Path, "/head")
		if isFirst || count.(*atomic.Int64).Add(1)%2 == 0 {
			server.ServeHTTP(writer, request)
			return
		}
		switch faultCount.Add(1) % 5 {
		case 0:
			s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
			return
		case 1:
			s3test.WriteError(writer, http.StatusTooManyRequests, "TooManyRequests")
			return
		case 2, 3:
			response := httptest.NewRecorder()
			if server.ServeHTTP(response, request); request.Method == http.MethodGet && response.Code == http.StatusOK {
				writer.Header().Set("Content-Length", fmt.Sprint(response.Body.Len()))
				_, _ = writer.Write(response.Body.Next(response.Body.Len() / 2))
				writer.(http.Flusher).Flush()
			}
		}
		panic(http.ErrAbortHandler)
	})
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	for kind, flags := range archiveKinds {
		clitest.RequireOutput(t, 0, "wrote the archive", f.formatWriter(flags, formatLocation("faults/"+kind)))
		clitest.RequireOutput(t, 0, " s: 4 rounds", "audit --archive "+formatLocation("faults/"+kind))
	}
}

// The outage outlasts the attempts of the SDK, and begins after the server has stored the first index.
func (f *bucketFixture) testOutage(t *testing.T) {
	var indexWriteCount atomic.Int64
	f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "/index") && indexWriteCount.Add(1) <= 5 {
			server.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		server.ServeHTTP(writer, request)
	})
	clitest.RequireOutput(t, 0, "warning: retrying after: write s3://", f.formatWriter(archiveKinds["continuous"], formatLocation("outage")))
	clitest.RequireOutput(t, 0, " s: 4 rounds", "audit --archive "+formatLocation("outage"))

	var requestCount atomic.Int64
	f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if requestCount.Add(1) > 1 {
			s3test.WriteError(writer, http.StatusInternalServerError, "InternalError")
			return
		}
		server.ServeHTTP(writer, request)
	})
	storage := testutil.RequireValue(bucket.Open(t.Context(), formatLocation("outage"), bucket.Options{MaxRetryCount: 2}))
	for range 2 {
		if err := storage.WriteFile("/file", nil); !errors.Is(err, archive.ErrUnreachable) {
			t.Errorf("error is %v, expected %v", err, archive.ErrUnreachable)
		}
	}
	testutil.RequireEqual(t, "request count", requestCount.Load(), 1+3+1)
}

// pausedWriter is a command whose writes wait in a proxy.
type pausedWriter struct {
	kill, resume func()
	isDone       chan struct{}
	exitCode     int
	output       clitest.LockedBuilder
}

// pauseWriter starts commandLine, and pauses it at its write with writeIndex among those that match pathPattern.
// The result is nil if the command has ended before.
func (f *bucketFixture) pauseWriter(t *testing.T, commandLine, pathPattern string, writeIndex int) *pausedWriter {
	ctx, kill := context.WithCancel(t.Context())
	pause, reportPause := context.WithCancel(t.Context())
	resumption, resume := context.WithCancel(t.Context())
	w := &pausedWriter{kill: kill, resume: resume, isDone: make(chan struct{})}
	var writeCount atomic.Int64
	pattern := regexp.MustCompile(pathPattern)
	f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if request.Method == http.MethodPut && pattern.MatchString(request.URL.Path) && writeCount.Add(1) > int64(writeIndex) {
			reportPause()
			select {
			case <-resumption.Done():
			case <-ctx.Done():
				panic(http.ErrAbortHandler)
			}
		}
		server.ServeHTTP(writer, request)
	})
	defer t.Setenv("AWS_ENDPOINT_URL", f.URL)
	go func() {
		defer close(w.isDone)
		w.exitCode = clitest.Run(ctx, strings.Fields(commandLine), &w.output, &w.output)
	}()
	select {
	case <-pause.Done():
		return w
	case <-w.isDone:
		testutil.RequireEqual(t, "exit code", w.exitCode, 0)
		return nil
	}
}

// requireReportedRounds audits each round that output reports as archived.
func requireReportedRounds(t *testing.T, location, output string) {
	t.Helper()
	for _, match := range regexp.MustCompile(`(?m)^round (\d+): aggregated`).FindAllStringSubmatch(output, -1) {
		clitest.RequireOutput(t, 0, "audit passed", "audit --archive "+location+" --round "+match[1])
	}
}

// mutablePattern matches the paths whose content differs between writers.
const mutablePattern = `/(lock|index|head|archive|pages/\d+|tiles/\d+)$`

func (f *bucketFixture) testKilledWriter(t *testing.T) {
	for kind, flags := range archiveKinds {
		for writeIndex := 0; ; writeIndex++ {
			location := formatLocation(fmt.Sprint("killed/", kind, writeIndex))
			writer := f.pauseWriter(t, f.formatWriter(flags, location), mutablePattern+`|/genesis|/packs/|/blobs/3/`, writeIndex)
			if writer == nil {
				break
			}
			writer.kill()
			<-writer.isDone
			if testutil.RequireEqual(t, "exit code", writer.exitCode, 3); kind == "continuous" {
				requireReportedRounds(t, location, writer.output.String())
			}
			resumed := clitest.RunCommand(t, strings.Fields(f.formatWriter(flags, location))...)
			if resumed.ExitCode != 0 && !strings.Contains(resumed.Stderr, "already holds a complete archive") {
				t.Fatalf("result at %s is %+v, expected a complete archive", location, resumed)
			}
			clitest.RequireOutput(t, 0, " s: 4 rounds", "audit --archive "+location)
		}
	}
}

// The second writer runs while the first one is paused at each of its writes, which then arrives late.
func (f *bucketFixture) testTwoWriters(t *testing.T) {
	earlier, later := " --store "+f.earlierURL, " --store "+f.laterURL
	for pairIndex, pair := range [][2]string{
		{"--follow --last-round 2" + earlier, "--follow --last-round 4" + later},
		{"--follow --last-round 2" + earlier, "--follow --first-round 3 --last-round 4" + later},
		{"--follow --first-round 4 --last-round 4" + later, "--follow --last-round 1" + earlier},
		{"--last-round 2" + earlier, "--first-round 3" + later},
		{"--last-round 2" + earlier, "--follow --last-round 4" + later},
		{"--follow --last-round 1" + earlier, "--first-round 3" + later},
	} {
		for writeIndex := 0; ; writeIndex++ {
			location := formatLocation(fmt.Sprintf("writers/%d-%d", pairIndex, writeIndex))
			first := f.pauseWriter(t, "archive --output "+location+" "+pair[0], mutablePattern, writeIndex)
			if first == nil {
				break
			}
			second := clitest.RunCommand(t, strings.Fields("archive --output "+location+" "+pair[1])...)
			first.resume()
			<-first.isDone
			clitest.RequireOutput(t, 0, "audit passed", "audit --archive "+location)
			for index, result := range []clitest.CommandResult{{ExitCode: first.exitCode, Stdout: first.output.String()}, second} {
				if result.ExitCode == 0 || strings.HasPrefix(pair[index], "--follow") {
					requireReportedRounds(t, location, result.Stdout)
				}
				refusal := regexp.MustCompile(`another writer|is reserved for|already holds|holds a continuous|the archive (holds|starts)`)
				if result.ExitCode != 0 && !refusal.MatchString(result.Stdout+result.Stderr) {
					t.Fatalf("writer %d at %s has result %+v, expected one that names the other writer", index, location, result)
				}
			}
		}
	}
}

// The file has several parts, each of which is throttled once.
func (f *bucketFixture) testLargeFile(t *testing.T) {
	var seenParts sync.Map
	var partCount atomic.Int64
	f.UseProxy(t, func(writer http.ResponseWriter, request *http.Request, server http.Handler) {
		if number := request.URL.Query().Get("partNumber"); number != "" {
			if _, isRepeated := seenParts.LoadOrStore(number, true); !isRepeated {
				partCount.Add(1)
				s3test.WriteError(writer, http.StatusServiceUnavailable, "SlowDown")
				return
			}
		}
		server.ServeHTTP(writer, request)
	})
	storage := testutil.RequireValue(bucket.Open(t.Context(), formatLocation("large"), bucket.Options{}))
	content := make([]byte, 40<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	testutil.RequireNoError(t, storage.WriteParts("/pack", int64(len(content)), func(file io.WriterAt) error {
		_, err := file.WriteAt(content, 0)
		return err
	}))
	testutil.RequireEqual(t, "part count", partCount.Load(), 6)
	if err := storage.WriteParts("/pack", 1, func(io.WriterAt) error { return io.ErrNoProgress }); err == nil {
		t.Error("a write whose content failed has succeeded")
	}
	testutil.RequireEqual(t, "is unchanged", bytes.Equal(testutil.RequireValue(storage.ReadFile("/pack", len(content))), content), true)
}

// The safety of two writers rests on the atomicity of the server's conditions.
func (f *bucketFixture) testConcurrentUpdates(t *testing.T) {
	storage := testutil.RequireValue(bucket.Open(t.Context(), formatLocation("updates"), bucket.Options{}))
	for fileIndex := range 2 {
		path := fmt.Sprint("/", fileIndex)
		var writers sync.WaitGroup
		for _, letter := range []byte("abc") {
			writers.Go(func() {
				if err := storage.UpdateFile(path, func(current []byte) ([]byte, error) { return append(slices.Clone(current), letter), nil }); err != nil {
					t.Error(err)
				}
			})
		}
		writers.Wait()
		content := testutil.RequireValue(storage.ReadFile(path, 100))
		slices.Sort(content)
		testutil.RequireEqual(t, "content", string(content), "abc")
	}
}
