#!/usr/bin/env bash
# One round of the runs in journal/runs/search-benchmarks.md, on 32 cores: the comparison with OpenSearch on
# the first half, and the rest in turn on the second. Run it three times with the same OUT.
#
#   experiments/search-figures.sh OUT BASELINE_CHECKOUT [OPTION FOR EVERY RUN]...
set -u
out=$1 baseline=$2 common=("${@:3}")
bin=$(dirname "$0")/../bin
heap='-Xms4g -XX:+AlwaysPreTouch'
mkdir -p "$out"
[[ -f $out/secrets ]] || "$bin/tessera" secrets create "$out/secrets"

# measure CORES NAME COMMAND OPTION...
measure() {
  taskset -c "$1" "$bin/tessera-bench" "${@:3}" --java-options="$heap" --workload reference --runs 1 --out "$out/$2" \
    "${common[@]}" >>"$out/$2.log" 2>&1 || echo "$2 failed: see $out/$2.log"
}

beside() {
  measure "${SECOND_HALF:-16-31}" "$@" --warm-up "${WARM_UP:-25s}" --duration "${DURATION:-30s}"
}

flat_out=(--updates 10000 --searches max)
measure "${FIRST_HALF:-0-15}" opensearch compare --against opensearch "${flat_out[@]}" --features '.*' \
  --each "${EACH:-1s}" --warm-up "${WARM_UP:-60s}" --duration "${DURATION:-30s}" &

beside full run --updates 60000 --searches 32000 --exports 2
beside half run --updates 60000 --searches 16000 --exports 2
beside heavy run --updates 60000 --searches 16000 --exports 2 --heavy 8
beside baseline compare --against-checkout "$baseline" --against-java-options="$heap" "${flat_out[@]}"
beside tls run "${flat_out[@]}" --secrets "$out/secrets"

# Twice the top rate of the first round.
[[ -f $out/twice ]] || awk '$1 == "searches/s" { print 2000 * $2 }' "$out/baseline/table.txt" >"$out/twice"
beside overload run --updates 10000 --searches "$(<"$out/twice")" --primary-cores 4 --driver-cores 8
wait
