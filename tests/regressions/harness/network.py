"""Partitions and slow links in the scenario's own network namespace.

The packet filter identifies the process that sends a packet by its group id.
"""

import re

from harness.commands import check_command, check_success
from harness.libc import CLONE_NEWNET, LIBC


def enter_network_namespace():
    if LIBC.unshare(CLONE_NEWNET):
        raise RuntimeError("unshare(CLONE_NEWNET) failed; the scenarios need root")
    check_command("ip link set lo up")


class Network:
    def __init__(self, cluster):
        self.cluster = cluster
        self.ports = [int(cluster.get_address(node).split(":")[1]) for node in cluster.nodes]

    def check_command(self, command, **options):
        return check_success(self.cluster.launcher.run_command(command, **options))

    def replace_table(self, table, output_rules):
        # A drop in the output hook would be reported to the sending socket.
        script = (
            f"table ip {table}\ndelete table ip {table}\ntable ip {table} {{\n"
            f"chain output {{ type filter hook output priority 0;\n{output_rules}\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 1 drop; }\n}\n"
        )
        self.check_command("nft -f -", input=script.encode())

    def drop_packets(self, selectors, loss_percent=100):
        """Replace all earlier partitions: drop the packets that match one of `selectors`."""
        sampling = f"numgen random mod 100 < {loss_percent}" if loss_percent < 100 else ""
        rules = [f"{selector} {sampling} meta mark set 1" for selector in selectors]
        self.replace_table("partition", "\n".join(rules))

    def block_connections(self, routes, loss_percent=100):
        """Drop the packets of each (source process name, target node) in `routes`."""
        selectors = [
            f"meta skgid {self.cluster.get_group_id(name)} tcp dport {self.ports[node]}"
            for name, node in routes
        ]
        self.drop_packets(selectors, loss_percent)

    def cut_link(self, first_node, second_node):
        self.block_connections(
            [(f"node-{first_node}", second_node), (f"node-{second_node}", first_node)]
        )

    def isolate_mount(self, name):
        self.block_connections([(name, node) for node in self.cluster.nodes])

    def remove_partitions(self):
        self.drop_packets([])

    def limit_link(self, name, direction, rate_mbit):
        """Limit the "uplink" or "downlink" of mount `name`, with a queue of 40 ms."""
        self.check_command(
            "ip link set lo mtu 9000 && tc qdisc add dev lo root handle 1: htb"
            f" && tc class add dev lo parent 1: classid 1:10 htb rate {rate_mbit}mbit"
            " burst 128k cburst 128k quantum 60000"
            f" && tc qdisc add dev lo parent 1:10 bfifo limit {rate_mbit * 125 * 40}"
        )
        selector = f"meta skgid {self.cluster.get_group_id(name)}"
        if direction == "downlink":
            selector += " ct mark set 7 accept\nct mark 7"
        self.replace_table("shaping", f"{selector} meta priority set 1:10")

    def count_link_bytes(self):
        return int(re.search(r"Sent (\d+)", self.check_command("tc -s class show dev lo"))[1])
