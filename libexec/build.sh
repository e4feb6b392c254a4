# shellcheck shell=bash
# Functions that build a source checkout. The scripts in bin/ source this file after they set
# root_directory and call select_jdk.

readonly build_library_directory=$root_directory/tools/cli/target/lib
# shellcheck disable=SC2034  # bin/test and its jobs use these two.
readonly test_repository=$root_directory/target/test-repository \
  test_log_directory=$root_directory/target/test-logs

run_maven() {
  (cd "$root_directory" &&
    MAVEN_OPTS="--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow ${MAVEN_OPTS:-}" \
      ./mvnw --batch-mode --no-transfer-progress "$@" </dev/null)
}

# A tree without .git is taken to be a copy of a built checkout, whose file times mean nothing.
is_build_current() {
  local jar newest_jar=$build_library_directory/tidemark-cli.jar
  [[ -f $newest_jar ]] || return 1
  [[ -e $root_directory/.git ]] || return 0
  for jar in "$build_library_directory"/tidemark-*.jar; do
    [[ $jar -nt $newest_jar ]] && newest_jar=$jar
  done
  [[ -z $(find "$root_directory"/{pom.xml,{common,backup,kvstore,tools}/*/{pom.xml,src/main}} -newer "$newest_jar" -print -quit) ]]
}

# Builds the JAR files unless they are current. Concurrent callers wait for one build.
build_program() {
  {
    flock 9
    is_build_current && return
    echo "Building Tidemark..." >&2
    local goals=(package)
    # An incremental build keeps the generated source of a deleted message, which does not compile.
    if [[ ! -d $build_library_directory ||
      -n $(find "$root_directory"/{common,backup,kvstore}/*/src/main/protobuf -newer "$build_library_directory") ]]; then
      goals=(clean package)
    fi
    # Deleting, unlike overwriting, leaves intact the files that running processes have open.
    rm -rf "$build_library_directory"
    if ! run_maven --quiet --threads 4 --projects tools/cli --also-make -Pquick "${goals[@]}" >&2; then
      rm -rf "$build_library_directory"
      exit 1
    fi
  } 9<"$root_directory/mvnw"
}

# Publishes the libraries that an adapter is compiled and tested with to the Maven repository $1.
publish_adapter_libraries() {
  rm -rf "$1"
  run_maven --quiet --projects backup/contract-tests --also-make -Pquick \
    -Dmaven.install.skip -Dspotless.check.skip \
    -DaltDeploymentRepository="staging::file://$1" deploy >&2
}

# Runs Maven on the adapter $1, which sees only the artifacts in the Maven repository $2. They are
# used in place, so that the user's local repository never keeps a stale copy.
run_adapter_maven() {
  run_maven --file "adapters/$1/pom.xml" -Dmaven.repo.local.tail="$2" "${@:3}"
}

# Builds each adapter that has been built before, or whose URL scheme occurs in the arguments.
build_adapters() {
  local directory name jar repository=$root_directory/dist/maven-repository
  for directory in "$root_directory"/adapters/*; do
    name=${directory##*/}
    jar=$directory/target/tidemark-$name.jar
    [[ -f $jar || $* == *"$name://"* ]] || continue
    {
      flock 9
      if [[ ! -f $jar || -e $root_directory/.git &&
        -n $(find "$directory"/{pom.xml,src/main} -newer "$jar" -print -quit) ]]; then
        echo "Building the $name adapter..." >&2
        publish_adapter_libraries "$repository"
        run_adapter_maven "$name" "$repository" --quiet -Pquick clean package >&2
      fi
    } 9<"$root_directory/mvnw"
  done
}
