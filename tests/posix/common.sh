# shellcheck shell=bash
# Functions for the scripts that run third-party programs on a temporary local cluster.
#
# SHINGLEFS selects a binary instead of a release build. SHINGLEFS_TOOLS selects the directory in
# which the programs are installed. The mounts in SHINGLEFS_ISOLATED_MOUNTS get their own pid namespaces.

repository=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../..")
tools_directory=${SHINGLEFS_TOOLS:-$repository/target/tools}
# shellcheck source=scripts/setup.sh
source "$repository/scripts/setup.sh"

# Usage: install_crate NAME VERSION
install_crate() {
    cargo install --quiet --root "$tools_directory" --version "$2" "$1"
    PATH=$tools_directory/bin:$PATH
}

# Usage: activate_python_environment NAME REQUIREMENTS_FILE
activate_python_environment() {
    python3 -c 'import ensurepip' 2>/dev/null || install_packages python3-venv:python3-venv
    python3 -m venv "$tools_directory/$1"
    PATH=$tools_directory/$1/bin:$PATH
    pip install --quiet --disable-pip-version-check --no-cache-dir --requirement "$2"
}

build_shinglefs() {
    if [[ -z ${SHINGLEFS:-} ]]; then
        cargo build --release --manifest-path "$repository/Cargo.toml" --package shinglefs
        SHINGLEFS=${CARGO_TARGET_DIR:-$repository/target}/release/shinglefs
    fi
}

# Passes its arguments to `local up`, sets cluster_directory, and removes the cluster on exit.
start_cluster() {
    build_shinglefs
    cluster_directory=$(mktemp --directory)
    chmod 755 "$cluster_directory"
    trap stop_cluster EXIT
    "$SHINGLEFS" local up --dir "$cluster_directory" --mounts=2 --drive-model=none "$@" >/dev/null
    xargs "$repository/tests/posix/isolate-mounts" "$SHINGLEFS" "$cluster_directory" <<<"${SHINGLEFS_ISOLATED_MOUNTS:-}"
}

stop_cluster() {
    "$SHINGLEFS" local down --dir "$cluster_directory" >/dev/null &&
        rm -rf --one-file-system "$cluster_directory"
}

# Usage: get_status_field NAME
get_status_field() {
    "$SHINGLEFS" status --config "$cluster_directory/admin.toml" --json | jq --exit-status ".$1"
}
