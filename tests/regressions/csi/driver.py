"""A process of the CSI driver, and calls through its socket."""

import os
import subprocess
import sys
from pathlib import Path

import grpc

from harness.calls import wait_until
from harness.commands import BINARY

sys.path.append(str(Path(__file__).parents[3] / "csi"))
messages, services = grpc.protos_and_services("csi.proto")

MULTI_NODE_READER_ONLY, MULTI_NODE_MULTI_WRITER = 3, 5


def create_access(mode: int = MULTI_NODE_MULTI_WRITER, flags: tuple[str, ...] = ()) -> dict:
    return {"mount": {"flags": flags}, "mode": {"number": mode}}


class Driver:
    def __init__(self, cluster, index: int, mount_point: str | None = None) -> None:
        self.cluster, self.name = cluster, f"csi-{index}"
        self.mount_point = mount_point or cluster.mounts[index]
        self.socket = f"{cluster.scratch_directory}/{self.name}.sock"
        self.start_process()

    def start_process(self) -> None:
        self.process = subprocess.Popen(
            [
                os.environ["SHINGLEFS_CSI"],
                f"--socket={self.socket}",
                f"--mount-point={self.mount_point}",
                f"--node-id={self.name}",
                f"--admin-config={self.cluster.directory}/admin.toml",
                f"--shinglefs={BINARY}",
            ]
        )
        assert wait_until(lambda: self.get_code("GetPluginInfo") == "OK", 30, 0.05)

    def restart_process(self) -> None:
        self.process.kill()
        self.process.wait()
        self.start_process()

    def call_method(self, name: str, /, timeout: float = 120, **fields):
        """Return the response, or raise `grpc.RpcError`."""
        options = [("grpc.default_authority", "localhost"), ("grpc.use_local_subchannel_pool", 1)]
        (method,) = (
            service.methods_by_name[name]
            for service in messages.DESCRIPTOR.services_by_name.values()
            if name in service.methods_by_name
        )
        with grpc.insecure_channel(f"unix:{self.socket}", options) as channel:
            stub = getattr(services, f"{method.containing_service.name}Stub")(channel)
            return getattr(stub, name)(getattr(messages, method.input_type.name)(**fields), timeout)

    def get_code(self, name: str, /, **fields) -> str:
        try:
            self.call_method(name, **fields)
            return "OK"
        except grpc.RpcError as error:
            return error.code().name

    def expect_code(self, expected: str, name: str, /, **fields) -> None:
        actual = self.get_code(name, **fields)
        assert actual == expected, f"{name} with {fields} returned {actual}, expected {expected}"

    def create_volume(self, name: str, size_bytes: int, **parameters: str) -> str:
        request = describe_creation(name, size_bytes, **parameters)
        volume = self.call_method("CreateVolume", **request).volume
        assert volume.capacity_bytes == size_bytes, volume
        return volume.volume_id

    def publish_volume(self, volume_id: str, pod: str, expected: str = "OK", **fields) -> str:
        """Return the path at which `pod` has the volume."""
        target = f"{self.cluster.scratch_directory}/{pod}"
        fields = {"volume_id": volume_id, "target_path": target, "access": create_access()} | fields
        self.expect_code(expected, "NodePublishVolume", **fields)
        return target

    def unpublish_volume(self, volume_id: str, target: str) -> None:
        self.expect_code("OK", "NodeUnpublishVolume", volume_id=volume_id, target_path=target)
        assert not os.path.lexists(target)


def describe_creation(name: str, size_bytes: int, **parameters: str) -> dict:
    capacity = {"required_bytes": size_bytes}
    return dict(name=name, capacity=capacity, accesses=[create_access()], parameters=parameters)
