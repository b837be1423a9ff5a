#!/usr/bin/env bash
# Measures replicas on machines of their own, whose memory really is short. See docs/sizing.md.
#
#   short-memory.sh group   GROUP_HOST               on a large machine: the coordinator, the primary and a standby
#   short-memory.sh replica GROUP_HOST HOST [OPTION]...   on each machine that is measured
#   short-memory.sh write   GROUP_HOST DURATION      loads, holds 60,000 updates/s, and checks every replica's answers
#   short-memory.sh search  HOST RATE|max            meanwhile, for each replica in turn
#
# The first two return at once, and add their servers' process ids to $OUT/pids. Choose LISTINGS so
# that the index, at 600 bytes a listing, is two or three times a replica's index_memory_limit_bytes.
set -euo pipefail
bin=$(dirname "$(readlink -f "$0")")/../bin
data=${DATA:?} out=${OUT:?} port=${PORT:-7400} role=$1 host=$2
coordinators=$host:$((port - 100))
shared=(--listings "${LISTINGS:-16000000}" --steady)
mkdir -p "$data" "$out"

serve() {
  local log=$out/$1.log
  shift
  "$bin/tessera" "$@" --insecure >"$log" 2>&1 &
  echo $! >>"$out/pids"
}

node() {
  serve "$1" node --name "$1" --data "$data/$1" --coordinators "$coordinators" --http "$2:$3" --peer "$2:$(($3 + 1))" "${@:4}"
}

case $role in
  group)
    serve coordinator coordinator --id 1 --ensemble "$coordinators" --data "$data/coordinator" --new
    "$bin/tessera" init --coordinators "$coordinators" --insecure
    node first "$host" "$port"
    node second "$host" $((port + 2))
    ;;
  replica) node "replica-$3" "$3" $((port + 4)) "${@:4}" ;;
  write)
    "$bin/tessera-bench" run --to "$host:$port" "${shared[@]}" --updates 60000 --searches 300 \
      --warm-up 30s --duration "$3" --out "$out/write"
    ;;
  search)
    # Another slice each time, or the caches would have seen these very searches.
    "$bin/tessera-bench" run --to "$host:$((port + 4))" --alone "${shared[@]}" --slices 1000 --slice $((1 + RANDOM % 999)) --updates 0 --searches "$3" \
      --warm-up "${WARM_UP:-60s}" --duration "${DURATION:-30s}" --out "$out/search-$host-$3"
    ;;
  *) echo "no role is called $role" >&2 && exit 2 ;;
esac
