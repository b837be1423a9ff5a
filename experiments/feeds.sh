#!/usr/bin/env bash
# Times one kind of feed on a new cluster, with shoppers searching, and checks the answers.
#
#   feeds.sh FEED [--OPTION=VALUE]...
#
#   market        60,000 updates a second, after a first load
#   relist        the same while a large seller relists
#   single        one listing a request, sent to any nodes
#   long          descriptions of 2 KB, with the primary's link capped at 300 MB/s
#   top           as many updates as it takes
#   lone          one put at a time, on an idle cluster
#   small-disk    a tenth of a partition of 20M, on a tenth of its 24 GB, with exports running
#
# Options are those of 'tessera-bench run', and replace the feed's own. SERVER is the checkout or
# release to start. LINK_MB caps what the first node sends, and DISK_MB gives each node a disk of
# that size, in memory. Those two need root, and touch only namespaces of the run's own.
set -euo pipefail

self=$(readlink -f "${BASH_SOURCE[0]}")
root=$(dirname "$(dirname "$self")")
SERVER=$(readlink -f "${SERVER:-$root}")
capped_group=61000

# The benchmark starts its servers through a link to this script.
if [[ $(basename "$0") == tessera ]]; then
  wrapper=()
  for argument; do
    if [[ $1 == node && $argument == --data=* && -n $DISK_MB ]]; then
      mount --mkdir -t tmpfs -o "size=$((DISK_MB * 1000000))" tmpfs "${argument#*=}"
    elif [[ $argument == --name=node-0 && -n $LINK_MB ]]; then
      wrapper=(setpriv "--regid=$capped_group" --clear-groups)
    fi
  done
  exec "${wrapper[@]}" "$SERVER/bin/tessera" "$@"
fi

feed=${1:?usage: feeds.sh FEED [--OPTION=VALUE]...}
shift
usual=(--listings=4000000 --replicas=3 --primary-cores=8 --replica-cores=5 --driver-cores=9
  --updates=60000 --searches=6000 --steady --warm-up=45s --duration=45s
  "--out=bench-results/$feed-$(date +%s)")
case $feed in
  market) own=() ;;
  relist) own=(--variant=relist) ;;
  single) own=(--batch=1 --write-anywhere) ;;
  long) own=(--variant=long) LINK_MB=${LINK_MB-300} ;;
  top) own=(--updates=max) ;;
  lone) own=(--listings=100000 --updates=20 --batch=1 --searches=0 --duration=20s) ;;
  small-disk)
    own=(--listings=2000000 --replicas=1 --updates=300 --searches=100 --exports=2
      --export-rate=1000 --duration=100m)
    DISK_MB=${DISK_MB-2400}
    ;;
  *)
    echo "unknown feed: $feed" >&2
    exit 2
    ;;
esac

declare -A options
for option in "${usual[@]}" "${own[@]}" "$@"; do
  options[${option%%=*}]=$option
done

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir "$scratch/bin"
ln -s "$self" "$scratch/bin/tessera"
export SERVER LINK_MB=${LINK_MB:-} DISK_MB=${DISK_MB:-}

apart=()
if [[ -n $DISK_MB ]]; then
  apart+=(unshare --mount)
fi
if [[ -n $LINK_MB ]]; then
  apart+=(unshare --net bash -ec "
    ip link set lo up
    tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate ${LINK_MB}mbps burst 1m cburst 1m quantum 65536
    nft 'add table ip feeds; add chain ip feeds out { type filter hook output priority 0; }'
    nft add rule ip feeds out meta skgid $capped_group meta priority set 1:1
    exec \"\$@\"" capped)
fi
status=0
"${apart[@]}" "$root/bin/tessera-bench" run --home="$scratch" --scratch="$scratch" \
  "${options[@]}" >/dev/null || status=$?
cat "${options[--out]#*=}/table.txt"
exit $status
