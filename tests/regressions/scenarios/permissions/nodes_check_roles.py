"""A node itself refuses the methods that a certificate's role does not permit.

The commands check their role before they connect, so this test writes the frames. Each has an
invalid body, which no handler executes.
"""

import os
import socket
import ssl
import struct

from harness.scenario import run_scenario

HEADER, PREAMBLE_BYTES = struct.Struct("<QHHHIHII"), 12
REQUEST_KIND, ERROR_KIND, INVALID_BODY = 1, 3, b"\xc1"
# LookUp; ChangeCluster, ChangeQuota, PurgeTrash, ActivateVersion and the relay of administrators;
# Append, RequestVote, ResetZone and the relay of nodes.
CLIENT_METHODS, ADMIN_METHODS, NODE_METHODS = {410}, {306, 660, 672, 341, 902}, {103, 104, 204, 903}


def list_refused_methods(address, credentials_path):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(credentials_path)
    context.set_alpn_protocols(["shinglefs"])
    connection = context.wrap_socket(socket.create_connection(address.split(":"), 60))
    reader, methods = connection.makefile("rb"), set()
    connection.sendall(preamble := reader.read(PREAMBLE_BYTES))
    (version,) = struct.unpack("<H", preamble[-6:-4])
    for method in CLIENT_METHODS | ADMIN_METHODS | NODE_METHODS:
        header = HEADER.pack(method, method, REQUEST_KIND, version, 0, 0, len(INVALID_BODY), 0)
        connection.sendall(header + INVALID_BODY)
        _, _, kind, *_, body_bytes, payload_bytes = HEADER.unpack(reader.read(HEADER.size))
        body = reader.read(body_bytes + payload_bytes)
        assert kind == ERROR_KIND, (method, body)
        if b"Unauthorized" in body:
            methods.add(method)
    return methods


def check_cluster(cluster):
    node_credentials = cluster.read_config(0)["cluster"]["credentials"]
    for path, expected in [
        ("mount.pem", ADMIN_METHODS | NODE_METHODS),
        ("admin.pem", NODE_METHODS),
        (os.path.join("node-configs", node_credentials), set()),
    ]:
        actual = list_refused_methods(cluster.get_address(0), os.path.join(cluster.directory, path))
        assert actual == expected, (path, actual, expected)


run_scenario(check_cluster, nodes=5, mounts=1, drive_model="none")
