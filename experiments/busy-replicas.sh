#!/usr/bin/env bash
# Do busy replicas raise everyone's segment count? Results: journal/market-workload.md.
#
#   taskset -c 8-23 experiments/busy-replicas.sh HOME_TO_MEASURE OUT [OPTION]...
#
# A primary and three replicas of two cores take a stream of updates and a few searches. By
# turns, further drivers then offer some of the replicas more searches than they can answer. Each
# second, segments.txt gets the time, the turn, the primary's segments and how many are merging.
set -euo pipefail
bench=${BENCH:-$(dirname "$0")/../bin/tessera-bench}
home=$1 out=$2 port=${FIRST_PORT:-13000} turn=${TURN_SECONDS:-40} settle=${SETTLE_SECONDS:-60}
shared=(--listings "${LISTINGS:-2000000}" --steady)
read -ra turns <<<"${TURNS:-none replica none standby none standby,standby,replica none}"
mkdir -p "$out"

"$bench" run --home "$home" "${shared[@]}" --replicas 3 --replica-cores 2 --driver-cores 4 \
  --updates "${UPDATES:-60000}" --searches 600 --warm-up "${settle}s" --duration "$((${#turns[@]} * (turn + 4)))s" \
  --first-port "$port" --out "$out" "${@:3}" >"$out/run.log" 2>&1 &
until grep -qs ' 0 s: ' "$out/run.log"; do kill -0 $! && sleep 1; done
primary=$(grep -om1 '127[0-9.:]*' "$out/run.log" | head -1)
driver_cores=$(taskset --cpu-list --pid $! | awk '{ print $NF }')

for roles in "${turns[@]}"; do
  mapfile -t nodes < <(curl -s "$primary/v1/cluster" | jq -r --arg roles "$roles" '.nodes as $all
    | $roles | split(",") | group_by(.)[] as $role
    | [$all[] | select(.role == $role[0])][:$role | length][].http')
  for i in "${!nodes[@]}"; do
    taskset --cpu-list "$driver_cores" "$bench" run --to "${nodes[i]}" --alone "${shared[@]}" \
      --slices 4 --slice $((i + 1)) --updates 0 --searches "${SEARCHES:-6000}" --warm-up 0s \
      --duration "${turn}s" --out "$out/$roles-$i" >"$out/$roles-$i.log" 2>&1 &
  done
  for ((end = SECONDS + turn + 3; SECONDS < end; )); do
    curl -s "$primary/v1/storage" | jq -r --arg at "$EPOCHSECONDS $roles" \
      '.segments | "\($at) \(length) \(map(select(.merging)) | length)"'
    sleep 1
  done >>"$out/segments.txt"
done
wait
