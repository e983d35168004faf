#!/usr/bin/env bash
# Builds static archives and their checksums: deploy/release.sh [OUTPUT_DIRECTORY [ARCHITECTURE...]]
#
# An archive unpacks into a prefix such as /usr/local. Its version is the one that Go records in
# the binary: the tag of the commit, or else a pseudo-version. One commit gives the same bytes,
# whatever the installed Go version, Go settings, environment variables and untracked files.
set -euo pipefail
umask 022

repository=$(realpath "$(dirname "$0")/..")
output_directory=$(realpath --canonicalize-missing "${1:-$repository/dist}")
architectures=("${@:2}")
[ $# -gt 1 ] || architectures=(amd64 arm64 arm)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
prefix=$work_directory/prefix
git clone --quiet --config core.autocrlf=false --config advice.detachedHead=false "$repository" "$work_directory/source"
cd "$work_directory/source"
git -C "$repository" diff-index --patch --binary HEAD | git apply --allow-empty --whitespace=nowarn

# Of the builder's Go settings, only those that locate caches and downloads remain.
go_settings=(GOENV=off GOWORK=off GOTOOLCHAIN=go1.26.8 CGO_ENABLED=0 GOARM=6)
for name in GOCACHE GOMODCACHE GOPATH GOPROXY GOSUMDB GOAUTH; do
  go_settings+=("$name=$(go env "$name")")
done
unset "${!GO@}" "${!CGO@}" TAR_OPTIONS GZIP POSIXLY_CORRECT

build_binary() {
  env "${go_settings[@]}" go build -buildvcs=true -trimpath -ldflags='-s -w' -o "$prefix/bin/fedledger" ./cmd/fedledger
}

write_completion() {
  "$prefix/bin/fedledger" completion "$1" | install -D --mode=644 /dev/stdin "$prefix/share/$2"
}

build_binary
read -r _ version _ < <("$prefix/bin/fedledger" version)
write_completion bash bash-completion/completions/fedledger
write_completion zsh zsh/site-functions/_fedledger
write_completion fish fish/vendor_completions.d/fedledger.fish
install -D --mode=644 --target-directory="$prefix/lib/systemd/system" deploy/systemd/*.service
for drop_ins in deploy/systemd/*.d; do
  install -D --mode=644 --target-directory="$prefix/lib/systemd/system/${drop_ins##*/}" "$drop_ins"/*.conf
done
install -D --mode=644 deploy/systemd/sysusers.conf "$prefix/lib/sysusers.d/fedledger.conf"
install -D --mode=644 --target-directory="$prefix/share/fedledger" LICENSE deploy/{alerts.yml,prometheus.yml,nginx.conf}

mkdir -p "$output_directory"
archives=()
for architecture in "${architectures[@]}"; do
  GOOS=linux GOARCH=$architecture build_binary
  archives+=("fedledger_${version}_linux_$architecture.tar.gz")
  # An archive lists no directories, so unpacking it changes no mode or owner in the prefix.
  find "$prefix" -type f -printf '%P\n' | LC_ALL=C sort |
    tar --create --gzip --file="$output_directory/${archives[-1]}" --directory="$prefix" --files-from=- \
      --format=ustar --mode=u=rwX,go=rX --owner=0 --group=0 --numeric-owner --mtime="@$(git log -1 --no-show-signature --format=%ct)"
done
cd "$output_directory"
sha256sum "${archives[@]}" | tee SHA256SUMS
