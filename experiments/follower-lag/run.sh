#!/usr/bin/env bash
# run.sh DIR PARTITIONS FOLLOWERS_PARTITIONS LISTINGS UPDATES SECONDS [promote]
# Soaks a cluster that has a follower, and prints how far behind that says it is. With "promote" the
# soak uses the nodes of both, and they change places twice in the middle of it.
set -euo pipefail
bin=$(dirname "$(readlink -f "$0")")/../../bin
dir=$1 seconds=$6
trap '"$bin/tessera" cluster down --dir "$dir/east"; "$bin/tessera" cluster down --dir "$dir/west"' EXIT
addresses() { jq -r '[.nodes[].http] | join(",")' "$dir/$1/cluster.json"; }

"$bin/tessera" cluster up --dir "$dir/east" --replicas 1 --partitions "$2" >/dev/null
east=$(addresses east)
"$bin/tessera" cluster up --dir "$dir/west" --replicas 1 --partitions "$3" --follow "$east" >/dev/null
west=$(addresses west)
"$bin/tessera-bench" soak --to "$east${7:+,$west}" --listings "$4" --updates "$5" --reads 200 \
  --exports 0 --sample 500 --duration "${seconds}s" >"$dir/soak.txt" 2>&1 &
soak=$!

listings() { curl -s "http://${east%%,*}/v1/cluster" | jq '.listings // 0'; }
while kill -0 $soak && (($(listings) < $4 * 99 / 100)); do sleep 1; done
sleep 5
if [[ -n ${7:-} ]]; then
  for heir in "$west" "$east"; do
    sleep $((seconds / 4))
    time "$bin/tessera" promote --to "${heir%%,*}"
  done
else
  curl -s --rate 20/s "http://${west##*,}/v1/status#[1-$((20 * (seconds - 8)))]" | jq .following.lag_ms |
    sort -n | awk '{ms[NR] = $1} END {print "lag in ms: p50", ms[int(NR / 2)], "p99", ms[int(NR * .99)], "max", ms[NR]}'
fi
wait $soak || true
cat "$dir/soak.txt"
