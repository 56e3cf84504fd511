# Bug: K28
"""Resets the connections to the two surviving replicas while `metadata recover --accept-loss` reads
them.

Both nodes are behind a TCP proxy, which resets one connection each. --control resets none.
"""

import contextlib
import socket
import threading
import time

from harness.scenario import IS_CONTROL, run_scenario

RESET_AFTER_BYTES = 100_000


class Proxy:
    """Forwards `port` to `target_port`. While `is_armed`, it resets one new connection after
    RESET_AFTER_BYTES of responses.
    """

    def __init__(self, host, port, target_port):
        self.is_armed, self.reset_count, self.target = False, 0, (host, target_port)
        self.listener = socket.create_server((host, port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client, _ = self.listener.accept()
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            for arguments in [(client, server, False), (server, client, self.is_armed)]:
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()

    def forward_bytes(self, source, destination, may_reset):
        byte_count = 0
        try:
            while data := source.recv(65536):
                byte_count += len(data)
                if may_reset and self.is_armed and byte_count > RESET_AFTER_BYTES:
                    self.is_armed, self.reset_count = False, self.reset_count + 1
                    break
                destination.sendall(data)
        except OSError:
            pass
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def check_cluster(cluster):
    voters = cluster.get_status()["shards"][0]["voters"]
    cluster.stop_cluster()
    proxies = []
    for node in voters[3:]:
        host, port = cluster.get_address(node).split(":")
        cluster.edit_config(node, r"^(address = .*)", rf'\1\nlisten = "{host}:{int(port) + 100}"')
        proxies.append(Proxy(host, int(port), int(port) + 100))
    cluster.restart_cluster()
    cluster.check_admin("metadata copy")
    sizes = cluster.dataset.write_files(
        {f"file-{index}-" + "x" * 200: 1000 for index in range(1000)}
    )
    cluster.stop_processes(["mount-0"])
    time.sleep(2)
    cluster.replace_metadata_drives(voters[:3])
    if "from the replica" not in cluster.check_admin("metadata recover"):
        raise RuntimeError("the plan does not use a surviving replica")
    for proxy in proxies:
        proxy.is_armed = not IS_CONTROL
    if not any(cluster.log_admin("metadata recover --accept-loss")[0] == 0 for _ in range(4)):
        raise RuntimeError("four attempts of the recovery failed")
    cluster.start_mount()
    bad_files = cluster.dataset.find_bad_files(sizes)
    cluster.log_admin("metadata recover")
    if bad_files:
        return (
            f"after {sum(proxy.reset_count for proxy in proxies)} connection resets,"
            f" {len(bad_files)} of {len(sizes)} files that both surviving replicas held are lost"
        )


run_scenario(check_cluster, mounts=1, shards=1)
