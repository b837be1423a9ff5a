#!/usr/bin/env bash
# run.sh STORE QUERIES WARM TIMED LIB... : times builds in step. See InStep.java and journal/page-executor.md.
#   STORE    the folder `store` that `tessera-bench aged --keep --writing` left, on the same disk as TMPDIR
#   QUERIES  what `tessera-bench workload queries --count N` printed for that workload
#   LIB      a folder with one build's jars, such as an unpacked archive's lib
# OPTIONS go to the JVM. For -Dprofile=FILE, set PROFILER to async-profiler's jar.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
store=$1 queries=$2 warm=$3 timed=$4
shift 4
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
javac -d "$work/main" "$here/InStep.java"
javac -proc:none -cp "$1/*" -d "$work/player" "$here/Player.java" "$here/GatherPlayer.java"
builds=()
for lib in "$@"; do
  builds+=("$work/player/$(printf ':%s' "$lib"/*.jar)")
done
read -r -a options <<<"${OPTIONS:-}"
java "@$here/../../bin/jvm.options" --add-modules=jdk.incubator.vector -Xmx4g -Xmn600m -XX:+UseTransparentHugePages \
  -XX:FreqInlineSize=100 -XX:InlineSmallCode=1000 -XX:ReservedCodeCacheSize=400m "${options[@]}" \
  -cp "$work/main:${PROFILER:-}" InStep "$store" "$queries" "$work" "$warm" "$timed" "${builds[@]}"
