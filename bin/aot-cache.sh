# shellcheck shell=bash
# Sourced by bin/causalkv. The JVM's ahead-of-time cache holds a node's classes, already linked, and the profiles of its
# hot methods. A node runs correctly without it, and only gets fast later. See journal/jit-compilation.md.

# Prints the path of the cache for the JDK $1 and the library directory $2. The name changes with everything that would
# make the JVM reject the file: the JDK, and the order, sizes and modification times of the jars.
get_aot_cache_file() {
  local checksum
  checksum=$(find -L "$1/release" "$1/lib/modules" "$2" -type f ! -name 'node-*' -printf '%p %s %Ts\n' | cksum)
  echo "$2/node-${checksum%% *}.aot"
}

# Creates the cache $3 with the JDK $1 and the options in the installation $2, unless it exists or its directory is
# read-only. An interrupted training run returns 130: the JVM handles SIGINT and exits with that status, so the shell
# does not stop by itself.
create_aot_cache() (
  local jdk=$1 installation=$2 cache=$3 jar_directory=${3%/*} training_directory
  [[ ! -s $cache && -w $jar_directory ]] || return 0
  exec 9<"$jar_directory"
  flock 9
  [[ ! -s $cache ]] || return 0
  echo "causalkv: creating the nodes' ahead-of-time cache" >&2
  training_directory=$(mktemp -d) || return 0
  trap 'rm -rf "$training_directory" "$cache".new*' EXIT
  # The cache gets no machine code, which would depend on this processor.
  if timeout --foreground --signal KILL 180 "$jdk/bin/java" "@$installation/bin/jvm.options" \
    "@$installation/bin/node.options" -Xmx512m -XX:-AlwaysPreTouch -XX:+UseSerialGC -XX:-AOTAdapterCaching \
    "-XX:AOTCacheOutput=$cache.new" -cp "$jar_directory/*" io.causalkv.cli.AotTraining \
    "$training_directory" </dev/null >"$cache.log" 2>&1 && sync "$cache.new"; then
    mv "$cache.new" "$cache"
  elif (($? == 130)); then
    return 130
  else
    echo "causalkv: the training run failed (log: $cache.log)" >&2
  fi
)
