#!/usr/bin/env bash
# Runs one feed on a build with trace.patch, and says where its writes waited: run.sh SECONDS FEED [--OPTION=VALUE]...
set -uo pipefail
here=$(dirname "$(readlink -f "$0")")
out=$(mktemp -d)
seconds=$1
shift
echo "$*"
"$here/../feeds.sh" "$@" "--duration=${seconds}s" "--out=$out" \
  "--java-options=-Xlog:gc:stderr:timemillis ${OPTIONS:-}" >/dev/null 2>"$out/err"
python3 "$here/summary.py" "$out" "$seconds" "${NODE:-0}" || tail -n 5 "$out/err"
rm -rf "$out"
