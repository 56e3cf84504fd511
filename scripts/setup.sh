# shellcheck shell=bash
# Sourced by the other scripts. Installs whatever a build and a mount need and is missing.

exit_with_error() {
    echo "error: $*" >&2
    exit 1
}

# Usage: install_packages COMMAND:PACKAGE...
install_packages() {
    local entry packages=() sudo=()
    for entry in "$@"; do
        command -v "${entry%%:*}" > /dev/null || packages+=("${entry#*:}")
    done
    ((${#packages[@]} > 0)) || return 0
    ((EUID == 0)) || sudo=(sudo)
    if ! hash apt-get "${sudo[@]}" 2> /dev/null; then
        exit_with_error "install these packages as root first: ${packages[*]}"
    fi
    # The stages of .ci/run call this function concurrently, and apt-get fails while another one runs.
    local apt_get=("${sudo[@]}" flock --close "$(command -v apt-get)" env DEBIAN_FRONTEND=noninteractive apt-get)
    "${apt_get[@]}" update -qq
    "${apt_get[@]}" install -qq -y --no-install-recommends "${packages[@]}"
}

# Succeeds if cargo has at least version $rust_version.
has_rust() {
    local version
    version=$(cargo --version 2> /dev/null) &&
        printf '%s\n' "$rust_version" "${version#cargo }" | sort --version-sort --check=quiet
}

# An older toolchain of the user stays the default.
install_rust() {
    if command -v rustup > /dev/null; then
        export RUSTUP_TOOLCHAIN=$rust_version
        has_rust || rustup toolchain install --no-self-update "$rust_version"
    else
        install_packages curl:curl
        curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path
    fi
}

rust_version=$(sed -n 's/^rust-version = "\(.*\)"$/\1/p' "$(dirname "${BASH_SOURCE[0]}")/../Cargo.toml")
cargo_directory=${CARGO_HOME:-$HOME/.cargo}/bin
PATH=$PATH:/usr/sbin:/sbin:$cargo_directory
install_packages cc:build-essential fusermount3:fuse3 update-ca-certificates:ca-certificates
has_rust || { PATH=$cargo_directory:$PATH && has_rust; } || install_rust ||
    exit_with_error "cannot download Rust with rustup; install Rust $rust_version or later, and run $0 again"
