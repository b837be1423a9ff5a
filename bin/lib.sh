# Shared by the scripts in bin/. Source it, then call:
#
#   run_java MODULE MAIN_CLASS [ARGUMENT]...
#
# MODULE must gather its class path in target/lib. Options that a script puts in the array
# JAVA_OPTIONS come before those in TESSERA_JAVA_OPTS, so the user's win. A program that needs no
# vectors sets VECTOR_API to nothing, and is spared the JVM's warning about an incubator module.

ROOT=$(cd "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/.." && pwd)
JAVA_OPTIONS=()

# Where .ci/run installs a JDK on a machine that has none.
PRIVATE_JDK=${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/tessera/jdk
# Where it installs Helm, and a Python with what the clients' build needs.
PRIVATE_TOOLS=$(dirname "$PRIVATE_JDK")/tools

fail() {
  echo "tessera: $*" >&2
  exit 1
}

is_jdk_25() {
  [[ -x $1/bin/java ]] && grep -qsE '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"
}

# Exports JAVA_HOME, or returns 1.
find_jdk() {
  local on_path="" home
  if command -v java >/dev/null; then
    on_path=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
  fi
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/*25* /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/*jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
    "${CONDA_PREFIX:-}/lib/jvm" "$PRIVATE_JDK/lib/jvm"; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_jdk || fail "found no JDK 25. Set JAVA_HOME to one, or install one:" \
    "'apt install openjdk-25-jdk', 'brew install openjdk@25' or 'sdk install java 25-tem'."
}

require_maven() {
  command -v mvn >/dev/null || fail "building needs Maven: 'apt install maven' or 'brew install maven'."
}

# The gathered jars name the modules whose sources count. Those must be older than the jar, or
# than the start of the last build here, since Maven leaves alone a jar that would not change.
# Directories count too, because a deletion changes them.
is_built() {
  local target=$ROOT/$1/target jar name newer
  [[ -d $target/lib && ! -e $target/building.stamp ]] || return 1
  for jar in "$target"/tessera-*.jar "$target"/lib/tessera-*.jar; do
    # A module that needs no other leaves the second pattern unmatched.
    [[ $jar == */lib/'tessera-*.jar' ]] && continue
    [[ -f $jar ]] || return 1
    name=${jar##*/tessera-}
    name=$ROOT/${name%%-*}
    [[ $target/built.stamp -nt $jar ]] && jar=$target/built.stamp
    newer=$(find "$ROOT/pom.xml" "$name/pom.xml" "$name/src/main" -newer "$jar" -print -quit 2>/dev/null)
    [[ -z $newer ]] || return 1
  done
}

# Runs a command while no other script builds. The kernel frees the lock however its holder ends.
with_build_lock() {
  mkdir -p "$ROOT/target"
  (
    if command -v flock >/dev/null; then
      flock 9
    else
      perl -e 'open(my $lock, ">&=9") and flock($lock, 2) or die "cannot lock: $!\n"'
    fi
    "$@" 9>&-
  ) 9>"$ROOT/target/build.lock"
}

build_unless_built() {
  local target=$ROOT/$1/target log=$ROOT/target/build.log
  is_built "$1" && return 0
  require_maven
  echo "Building Tessera ..." >&2
  mkdir -p "$target"
  touch "$target/building.stamp"
  # Removing the jars, where Maven would overwrite them, spares the programs that have them open.
  rm -rf "$target/lib" "$target"/tessera-*.jar "$target/built.stamp"
  if ! (cd "$ROOT" && mvn -B -q -Dmaven.test.skip -pl "$1" -am package) >"$log" 2>&1 </dev/null; then
    tail -n 40 "$log" >&2
    fail "the build failed; its output is in $log"
  fi
  mv "$target/building.stamp" "$target/built.stamp"
}

# Where huge pages must be asked for. Elsewhere the JVM would warn of this option, or refuse it.
ask_for_huge_pages() {
  if grep -qsF '[madvise]' /sys/kernel/mm/transparent_hugepage/enabled; then
    JAVA_OPTIONS+=(-XX:+UseTransparentHugePages)
  fi
}

# Replaces the script with the JVM. A release archive has its jars in lib/ and builds nothing.
run_java() {
  local module=$1 main=$2 class_path=$ROOT/lib/'*' user_options=()
  shift 2
  require_jdk
  if [[ -f $ROOT/pom.xml ]]; then
    is_built "$module" || with_build_lock build_unless_built "$module" || exit 1
    class_path=$ROOT/$module/target/'*':$ROOT/$module/target/lib/'*'
  fi
  read -r -d '' -a user_options <<<"${TESSERA_JAVA_OPTS:-}" || true
  # The JVM would open its own files as a standard stream that is closed. These fail as that would.
  { true 3<&0; } 2>/dev/null || exec 0>/dev/null
  { true 3>&1; } 2>/dev/null || exec 1</dev/null
  true 3>&2 || exec 2</dev/null
  exec "$JAVA_HOME/bin/java" "@$ROOT/bin/jvm.options" ${VECTOR_API---add-modules=jdk.incubator.vector} \
    -Dtessera.home="$ROOT" -Dtessera.classpath="$class_path" \
    ${JAVA_OPTIONS[@]+"${JAVA_OPTIONS[@]}"} ${user_options[@]+"${user_options[@]}"} \
    -cp "$class_path" "$main" "$@"
}
