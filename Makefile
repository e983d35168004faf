.PHONY: build install test race race-overlay external slow golden lint format vulncheck ci clean

build:
	CGO_ENABLED=0 go build -o bin/ ./cmd/...

install:
	CGO_ENABLED=0 go install ./cmd/fedledger

test:
	go test ./...

race_flags = -race '-overlay=$(CURDIR)/bin/race/overlay.json'

race-overlay:
	tools/write_race_overlay.sh bin/race

# GOFLAGS also instruments the daemons that the end-to-end tests build, whose reports go to files.
# Each package gets four cores and each network up to eight, because the detector makes daemons several times slower.
race: race-overlay
	GOMAXPROCS=4 go test $(race_flags) -tags external -run '^TestDueTimers' ./internal/testing/testutil
	GOMAXPROCS=4 go test $(race_flags) -timeout 30m -p $$((($$(nproc) + 3) / 4)) -parallel 2 ./audit ./client ./internal/daemons/... ./internal/network/... ./internal/platform/... \
		./internal/ledger/ledgersync ./internal/learning/suspect
	reports=$$(mktemp -d) && \
		GOMAXPROCS=4 GOFLAGS="$(race_flags)" GORACE="log_path=$$reports/e2e atexit_sleep_ms=0" go test -timeout 30m -parallel $$(($$(nproc) > 16 ? ($$(nproc) + 7) / 8 : 2)) ./internal/testing/e2e && \
		! grep -r '' "$$reports"

# Needs the programs that .ci/run installs.
external:
	go test -tags external -p 1 -timeout 45m -run '^TestExternal' ./...

# Needs an otherwise idle machine. Each network gets eight cores.
slow:
	go test -tags external -p 1 -parallel $$((($$(nproc) + 7) / 8)) -timeout 3h -run '^Test(EachBehaviorAlone|ScenariosAtTheirStatedLimits|OpenBug)' ./...

# Records the golden data of the newest protocol version. A new version first needs its own directory here.
golden:
	python python/fedledger_audit/golden/generate.py bin/golden
	rm -rf testdata/golden-v5
	mv bin/golden testdata/golden-v5
	go test ./internal/testing/golden

lint: bin/golangci-lint
	go vet ./...
	bin/golangci-lint run --build-tags external ./...

format:
	go fmt ./...

# Downloads the Go vulnerability database.
vulncheck:
	go run golang.org/x/vuln/cmd/govulncheck@v1.10.0 ./...

ci:
	.ci/run

clean:
	rm -rf bin dist

bin/golangci-lint: tools/lint/go.mod
	go -C tools/lint build -o $(CURDIR)/bin/ github.com/golangci/golangci-lint/v2/cmd/golangci-lint
