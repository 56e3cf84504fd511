# shellcheck shell=bash
# Sourced by the other scripts. Installs whatever a build, a mount and the tests need and is missing.

# Usage: install_packages COMMAND:PACKAGE...
install_packages() {
    local entry packages=() sudo=()
    for entry in "$@"; do
        command -v "${entry%%:*}" > /dev/null || packages+=("${entry#*:}")
    done
    ((${#packages[@]} > 0)) || return 0
    if ! command -v apt-get > /dev/null; then
        echo "error: install these packages first: ${packages[*]}" >&2
        return 1
    fi
    ((EUID == 0)) || sudo=(sudo)
    "${sudo[@]}" apt-get update -qq
    "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "${packages[@]}"
}

install_packages cc:build-essential fusermount3:fuse3
# The fault test creates namespaces, and partitions them with nftables.
install_packages unshare:util-linux ip:iproute2 nft:nftables
PATH=$PATH:${CARGO_HOME:-$HOME/.cargo}/bin
if ! command -v cargo > /dev/null; then
    install_packages curl:curl update-ca-certificates:ca-certificates
    curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path
fi
