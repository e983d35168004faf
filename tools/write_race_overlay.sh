#!/usr/bin/env bash
# Writes OUTPUT_DIRECTORY/overlay.json, for `go test -race -overlay`.
#
# Go 1.26 runs all timers of a synctest bubble in one race context. A timer that is already due runs on its
# caller's thread, so several threads can use that context at once, which crashes the race detector.
# The overlay gives each timer the context of its processor, as Go 1.27 does. With Go 1.27 it is empty.
set -euo pipefail
mkdir -p "$1"
output_directory=$(realpath "$1")
source_path=$(go env GOROOT)/src/runtime/time.go
patched_path=$output_directory/time.go.patched

sed -e 's/\(tsLocal = &\)bubble\.timers$/\1gp.m.p.ptr().timers/' \
  -e 's/\(gp\.racectx = \)bubble\.timers\./\1gp.m.p.ptr().timers./' "$source_path" > "$patched_path"
if cmp --silent "$source_path" "$patched_path"; then
  echo '{}'
else
  printf '{"Replace": {"%s": "%s"}}\n' "$source_path" "$patched_path"
fi > "$output_directory/overlay.json"
