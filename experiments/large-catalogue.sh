#!/usr/bin/env bash
# Loads a catalogue into one store with no standby (LoneStore.java), behind the real HTTP server.
# It then holds the write stream beside searches, times each class of search, restarts the store,
# and checks the answers. See docs/benchmarks.md.
#
#   large-catalogue.sh LISTINGS DURATION SCRATCH OUT [OPTION OF tessera-bench grow]...
set -euo pipefail
source "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin/lib.sh"
(($# >= 4)) || fail "usage: large-catalogue.sh LISTINGS DURATION SCRATCH OUT [OPTION]..."
listings=$1 duration=$2 scratch=$3 out=$4
shift 4
port=${PORT:-7390}
require_jdk

# The store runs from a copy, so that a later build cannot change it under a run of hours.
"$ROOT/bin/tessera" --version >/dev/null
jars=$out/jars
mkdir -p "$jars" && rm -f "$jars"/*
cp "$ROOT"/cli/target/lib/*.jar "$jars"
"$JAVA_HOME/bin/javac" -cp "$jars/*" -d "$jars" "$ROOT/experiments/LoneStore.java"

store="env MALLOC_ARENA_MAX=8 $JAVA_HOME/bin/java @$ROOT/bin/jvm.options --add-modules=jdk.incubator.vector"
store+=" ${STORE_OPTS:--Xms8g -Xmx8g} -cp $jars:$jars/* LoneStore"
TESSERA_JAVA_OPTS=${TESSERA_JAVA_OPTS:--Xmx12g} exec "$ROOT/bin/tessera-bench" grow \
  --variant tiny --listings "$listings" --updates 60000 --searches 1000 --steady \
  --warm-up 30s --duration "$duration" --scratch "$scratch" --out "$out" \
  --port "$port" --to "127.0.0.1:$port" --coordinators none --wrapper "$store" "$@"
