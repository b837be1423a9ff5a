#!/usr/bin/env bash
# Plays one host's part in a partitioned cluster. Run it on every host, with the same HOSTS.
#
#   HOSTS="h0 h1 ..." PARTITIONS=16 ROWS=2 DATA=DIR OUT=DIR on-hosts.sh INDEX VERB [OPTION...]
#
# Hosts 0 to 2 have the coordinators and the primary's group. The next DRIVERS hosts (3) drive, and
# then come the rows, so that one can be added at the end. The servers listen with no secrets.
#
#   start [OPTION...]   starts what is not running, and creates the cluster with init's options
#   drive OPTION...     starts a driver, with the options of 'tessera-bench run'. The first sends
#                       UPDATES (60000), EXPORTS (2) and CHECKED (50) searches for the oracle.
#                       The first run loads, and later ones go on.
#   wait                waits for the driver, and prints its table and its minutes. It copies the
#                       small results to OUT. Those of each node and second stay in DATA.
#   kill|pause|resume   signals the node
#   wipe                kills it, and empties its disk
#   stop                kills all that was started here
set -euo pipefail

bin=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../bin
index=$1 verb=$2
shift 2
read -r -a hosts <<<"$HOSTS"
host=${hosts[index]}
drivers=${DRIVERS:-3}
slice=$((index - 3))
place=$((slice - drivers))
data=$DATA/host-$index out=$OUT/host-$index run=${RUN:-run}
ensemble=${hosts[0]}:7500,${hosts[1]}:7500,${hosts[2]}:7500
listen=${LISTEN:-$host}
mkdir -p "$data" "$out"
ulimit -n 200000 2>/dev/null || ulimit -n "$(ulimit -Hn)"

is_running() {
  [[ -f $out/$1.pid ]] && grep -qsa tessera "/proc/$(<"$out/$1.pid")/cmdline"
}

launch() {
  local name=$1
  shift
  if ! is_running "$name"; then
    "$@" >>"$out/$name.log" 2>&1 </dev/null &
    echo $! >"$out/$name.pid"
  fi
}

signal() {
  if is_running "$2"; then kill "-$1" "$(<"$out/$2.pid")"; fi
}

await_end() {
  while is_running "$1"; do sleep 0.2; done
}

start_node() {
  read -r -a options <<<"${NODE_OPTS:-}"
  TESSERA_JAVA_OPTS=${NODE_JAVA_OPTS:--Xms4g -Xmx4g -XX:+AlwaysPreTouch} launch node \
    "$bin/tessera" node --name "$(printf node-%03d "$index")" --data "$data/node" --coordinators "$ensemble" \
    --http "$listen:7400" --peer "$listen:7401" --advertise "$host" --partition "$1" --insecure \
    "${options[@]}"
}

case $verb in
  start)
    launch noise "$bin/../experiments/tessera-noise.sh" "${hosts[(index + 1) % 3]}:7400"
    if ((index < 3)); then
      new=()
      [[ -d $data/coordinator ]] || new=(--new)
      TESSERA_JAVA_OPTS=-Xmx256m launch coordinator "$bin/tessera" coordinator --id $((index + 1)) \
        --ensemble "$ensemble" --data "$data/coordinator" --insecure "${new[@]}"
      start_node primary
    elif ((place >= 0 && place < PARTITIONS * ROWS)); then
      start_node $((place % PARTITIONS))
    fi
    if ((index == 0)); then
      launch init "$bin/tessera" init --coordinators "$ensemble" --partitions "$PARTITIONS" \
        --timeout 5m --insecure "$@"
    fi
    ;;
  drive)
    if ((slice >= 0 && slice < drivers)); then
      writes=(--updates 0)
      ((slice > 0)) || writes=(--updates "${UPDATES:-60000}" --exports "${EXPORTS:-2}"
        --checked-searches "${CHECKED:-50}")
      for _ in {1..300}; do
        curl -sfo /dev/null --noproxy '*' "http://${hosts[0]}:7400/health/ready" && break
        sleep 1
      done
      TESSERA_JAVA_OPTS=${DRIVER_JAVA_OPTS:--Xms16g -Xmx16g} launch "$run" "$bin/tessera-bench" run \
        --to "${hosts[0]}:7400" --slices "$drivers" --slice "$slice" --loaders "$drivers" \
        --ledger "$data/ledger.json" --out "$data/$run" --ramp "${writes[@]}" "$@"
    fi
    ;;
  wait)
    if [[ -f $out/$run.pid ]]; then
      await_end "$run"
      mkdir -p "$out/$run"
      for file in "$data/$run"/*[0-9].csv "$data/$run"/{table.txt,*-minutes.csv,*-incidents.csv}; do
        [[ ! -f $file ]] || cp "$file" "$out/$run"
      done
      grep -vE ' s: |tessera: sent ' "$out/$run.log" | tail -n 100 | cut -c -600
      cat "$out/$run"/*-minutes.csv
    fi
    ;;
  kill) signal KILL node ;;
  pause) signal STOP node ;;
  resume) signal CONT node ;;
  wipe)
    signal KILL node
    await_end node
    rm -rf "$data/node"
    ;;
  stop)
    for file in "$out"/*.pid; do signal KILL "$(basename "$file" .pid)"; done
    ;;
  *)
    echo "unknown verb: $verb" >&2
    exit 2
    ;;
esac
