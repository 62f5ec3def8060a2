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

# Runs the JVM that sizes a node, with the JDK $1, the installation $2, the library directory $3, the configuration file
# $4 and further JVM options. It precedes every start, and has a small cache of its own because the node's loads slowly.
# Of the user's JVM options it takes only the processor count, since the others can conflict with its small heap.
run_node_sizing() {
  local processor_options
  mapfile -t processor_options < <(grep -oE -- '-XX:ActiveProcessorCount=[0-9]+' <<<"${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-} ${CAUSALKV_JAVA_OPTS:-}")
  env -u JAVA_TOOL_OPTIONS -u JDK_JAVA_OPTIONS "$1/bin/java" "@$2/bin/jvm.options" -XX:+UseSerialGC -Xmx128m -XX:TieredStopAtLevel=1 -XX:-UsePerfData "${@:5}" \
    "${processor_options[@]}" -cp "$3/*" io.causalkv.server.NodeJvmOptions "$4" </dev/null
}

# Creates the cache $3 with the JDK $1 and the options in the installation $2, unless it exists or its directory is
# read-only. An interrupted training run returns 130: the JVM handles SIGINT and exits with that status, so the shell
# does not stop by itself.
create_aot_cache() (
  local jdk=$1 installation=$2 cache=$3 jar_directory=${3%/*} training_directory
  [[ ! -s $cache && -w $jar_directory ]] || return 0
  unset JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS
  exec 9<"$jar_directory"
  flock 9
  [[ ! -s $cache ]] || return 0
  echo "causalkv: creating the nodes' ahead-of-time cache" >&2
  training_directory=$(mktemp -d) || return 0
  trap 'rm -rf "$training_directory" "$cache".new*' EXIT
  # The cache gets no machine code, which would depend on this processor.
  if timeout --foreground --signal KILL 180 "$jdk/bin/java" "@$installation/bin/jvm.options" \
    "@$installation/bin/node.options" "@$installation/bin/aot.options" -Xmx512m -XX:-AlwaysPreTouch -XX:+UseSerialGC -XX:-AOTAdapterCaching \
    "-XX:AOTCacheOutput=$cache.new" -cp "$jar_directory/*" io.causalkv.cli.AotTraining \
    "$training_directory" </dev/null >"$cache.log" 2>&1 && sync "$cache.new"; then
    mv "$cache.new" "$cache"
    run_node_sizing "$jdk" "$installation" "$jar_directory" "$training_directory/0.yaml" -XX:-AOTAdapterCaching \
      "-XX:AOTCacheOutput=$cache.new" >>"$cache.log" 2>&1 && sync "$cache.new" && mv "$cache.new" "$cache.sizing" ||
      echo "causalkv: the training run of the sizing failed (log: $cache.log)" >&2
  elif (($? == 130)); then
    return 130
  else
    echo "causalkv: the training run failed (log: $cache.log)" >&2
  fi
)
