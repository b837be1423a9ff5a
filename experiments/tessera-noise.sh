#!/usr/bin/env bash
# Prints, as CSV and once a minute, how much of this machine's busy time its host took away, and how
# long a bare TCP handshake with HOST:PORT takes.
set -uo pipefail

busy_and_stolen() {
  awk '$1 == "cpu" { print $2 + $3 + $4 + $7 + $8, $9 }' /proc/stat
}

handshake_millis() {
  for _ in {1..60}; do
    curl -so /dev/null -m 1 --noproxy '*' -w '%{time_namelookup} %{time_connect}\n' "http://$1/health/live"
    sleep 1
  done | awk '$2 > 0 { print 1000 * ($2 - $1) }' | sort -n |
    awk '{ time[NR] = $1 } END { print time[int(NR * 0.5)] "," time[int(NR * 0.9)] "," time[NR] }'
}

echo time,stolen_percent,handshake_p50_ms,handshake_p90_ms,handshake_max_ms
while true; do
  read -r busy stolen < <(busy_and_stolen)
  handshakes=$(handshake_millis "$1")
  read -r busy_now stolen_now < <(busy_and_stolen)
  ((stolen = stolen_now - stolen, busy = busy_now - busy))
  echo "$(date -u +%FT%TZ),$((100 * stolen / (busy + stolen + 1))),$handshakes"
done
