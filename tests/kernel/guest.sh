# shellcheck shell=dash
# What the tests in the virtual machine share.
set -eu
export PATH=/usr/bin:/bin
trap '[ $? = 0 ] || tail -n 15 /tmp/*.log /var/log/shinglefs/* /tmp/local/logs/*' EXIT

# Usage: configure_cluster DATA_DRIVES_OF_NODE_0. The other drives are those of null_blk.
configure_cluster() {
    local node data_drives=$1
    {
        printf 'zone_size = "4MiB"\nshards = 2\n'
        for node in 0 1 2 3 4; do
            [ $node = 0 ] || data_drives="\"/dev/data${node}a\", \"/dev/data${node}b\""
            printf '[[nodes]]\nid = %s\naddress = "127.0.0.1:740%s"\n' $node $node
            printf 'metadata_drive = "/dev/metadata%s"\ndata_drives = [%s]\n' $node "$data_drives"
        done
    } > /tmp/cluster.toml
    rm -rf /etc/shinglefs /tmp/*.log
    shinglefs init --config /tmp/cluster.toml --output /etc/shinglefs > /dev/null
}

# Usage: format_node NODE ARGUMENT...
format_node() {
    local node=$1
    shift
    shinglefs format --config "/etc/shinglefs/node-configs/node-$node.toml" "$@"
}

start_node() {
    shinglefs node --config "/etc/shinglefs/node-configs/node-$1.toml" 2>> "/tmp/node-$1.log" &
    echo $! > "/tmp/node-$1.pid"
}

# Usage: assert_error EXPECTED_TEXT COMMAND...
assert_error() {
    local expected=$1
    shift
    if "$@" 2> /tmp/error.log; then
        echo "error: this command succeeded: $*"
        exit 1
    fi
    grep -q "$expected" /tmp/error.log
}
