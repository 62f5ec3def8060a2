# shellcheck shell=bash
# Sourced by the scripts that run a module outside the distribution.

# Builds the module in the directory $2 of the checkout $1, and prints its class path.
build_tool() {
  local home=$1 module=$2
  local library=$home/$module/target/launcher/lib log=$home/build/${module##*/}-build.log
  mkdir -p "$home/build"
  echo "${module##*/}: building (log: $log)" >&2
  rm -rf "$library"
  if ! flock "$home/build/lock" "$home/bin/mvn" -B -ntp -T1C -pl "$module" -am -Pcomparison,launcher package \
    </dev/null >"$log" 2>&1; then
    tail -n 30 "$log" >&2
    return 1
  fi
  echo "$library/*"
}
