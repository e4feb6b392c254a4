# shellcheck shell=bash
# Functions that find or install what Tidemark needs. The scripts in bin/ source this file after
# they set root_directory. Progress goes to stderr, because stdout belongs to the command.

readonly required_java_version=25
readonly tools_directory=${XDG_CACHE_HOME:-${HOME:-$root_directory}/.cache}/tidemark
readonly common_java_options=(
  --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow
  -XX:+UseCompactObjectHeaders
  # Otherwise each thread keeps a native buffer as large as the largest file transfer that it made.
  -Djdk.nio.maxCachedBufferSize=1048576
  # These libraries would otherwise load Flight Recorder, and search every JAR file for Groovy.
  -Dio.grpc.netty.shaded.io.netty.jfr.enabled=false -Dpicocli.disable.closures=true
  # Netty would record a stack trace for every 128th buffer.
  -Dio.grpc.netty.shaded.io.netty.leakDetection.level=disabled
  # By default the JVM prints its warnings to stdout, where they would corrupt JSON output.
  -Xlog:disable '-Xlog:all=warning,aot*=off,cds*=off:stderr'
)

# Installs the conda-forge package $1 into the directory $2. Fails if no installer is on PATH.
install_conda_package() {
  local installer
  installer=$(command -v micromamba || command -v mamba || command -v conda) || return 1
  echo "Installing $1 from conda-forge into $2..." >&2
  "$installer" create --yes --quiet --prefix "$2" --override-channels --channel conda-forge "$1" \
    </dev/null >&2
}

is_supported_java_home() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= required_java_version))
}

# Exports JAVA_HOME: the caller's if it is new enough, else an installed JDK, else conda-forge's.
select_jdk() {
  local candidate java_on_path conda_java_home=$tools_directory/jdk/lib/jvm
  java_on_path=$(readlink -f "$(command -v java)") || true
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* "$conda_java_home"; do
    if is_supported_java_home "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  if ! install_conda_package "openjdk=$required_java_version" "$tools_directory/jdk"; then
    echo "error: found no JDK $required_java_version or newer; install one and set JAVA_HOME" >&2
    exit 1
  fi
  export JAVA_HOME=$conda_java_home
}

# Puts MinIO on PATH, and installs it if necessary. Fails if it cannot be installed.
select_minio() {
  export PATH=$PATH:$tools_directory/minio/bin
  command -v minio >/dev/null || install_conda_package minio-server "$tools_directory/minio"
}

# Puts etcd and etcdctl on PATH for the tests of its adapter, and installs them if necessary.
select_etcd() {
  export PATH=$PATH:$tools_directory/etcd/bin
  type etcd etcdctl &>/dev/null || install_conda_package etcd "$tools_directory/etcd"
}

# Puts mongod and mongos of the release that the adapter supports first on PATH, and installs them if
# necessary.
select_mongodb() {
  local version=8.3.7
  export PATH=$tools_directory/mongodb-$version/bin:$PATH
  [[ $(mongod --version 2>/dev/null) == "db version v${version%.*}."* ]] && command -v mongos >/dev/null ||
    install_conda_package "mongodb=$version" "$tools_directory/mongodb-$version"
}

# Puts Vault on PATH for the tests of wrapped keysets, and installs it if necessary.
select_vault() {
  export PATH=$PATH:$tools_directory/vault/bin
  command -v vault >/dev/null || install_conda_package vault "$tools_directory/vault"
}

# Puts Azurite, Microsoft's emulator of Blob Storage, on PATH, and installs it if necessary. Later
# releases need a newer Node.js than 20.
select_azurite() {
  local version=3.35.0
  local directory=$tools_directory/azurite-$version
  export PATH=$directory/node_modules/.bin:$PATH:$tools_directory/nodejs/bin
  command -v npm >/dev/null || install_conda_package nodejs=20 "$tools_directory/nodejs" || return 1
  [[ -x $directory/node_modules/.bin/azurite-blob ]] && return
  echo "Installing azurite@$version from npm into $directory..." >&2
  npm install --prefix "$directory" --ignore-scripts --no-audit --no-fund --loglevel=error \
    "azurite@$version" </dev/null >&2
}

# Sets native_directory to the native libraries of the JAR files in the directory $1, and extracts
# them on first use. Fails if it cannot; each process then extracts them to its temporary directory.
prepare_native_libraries() {
  local jars=("$1"/{rocksdbjni,zstd-jni}-*.jar)
  printf -v native_directory %s "$1/native/$HOSTTYPE" "${jars[@]/#*\//-}"
  # zstd's library is extracted last.
  local libraries=("$native_directory"/libzstd-*)
  [[ -f ${libraries[0]} ]] && return
  [[ -w $1 ]] && "$JAVA_HOME/bin/java" "${common_java_options[@]}" -cp "$1/tidemark-cli.jar" \
    io.tidemark.launcher.process.NativeLibraries "$native_directory" </dev/null &>/dev/null
}

# Prints the path of the JVM's ahead-of-time cache for the JAR files in the directory $1, and creates
# the cache if it is out of date. Fails if there is none; the program then only starts more slowly.
# shellcheck disable=SC2094  # The directory is opened only to lock it.
prepare_startup_cache() {
  local cache_file=$1/startup.aot key_file=$1/startup.key cache_key
  # A cache is specific to the processor, the JDK and the JAR files.
  cache_key=$(stat --format "$HOSTNAME %n %s %.9Y" "$JAVA_HOME/release" "$1"/*.jar | cksum)
  {
    flock 9
    if [[ ! -f $key_file || $(<"$key_file") != "$cache_key" ]]; then
      [[ -w $1 ]] || return 1
      rm -f "$cache_file"
      # The training's S3 client must not pick up the user's proxy or AWS settings.
      env -i LC_ALL=C.UTF-8 AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null \
        "$JAVA_HOME/bin/java" "${common_java_options[@]}" "-XX:AOTCacheOutput=$cache_file" \
        -cp "$1/tidemark-cli.jar" io.tidemark.cli.StartupTraining </dev/null &>"$1/startup.log" ||
        rm -f "$cache_file"
      # Also after a failure, so that later commands do not repeat the attempt.
      echo "$cache_key" >"$key_file"
    fi
  } 9<"$1"
  [[ -f $cache_file ]] && echo "$cache_file"
}
