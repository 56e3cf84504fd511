# Bug: K699
"""A mount applies changed settings "when it is mounted again or upgraded", or the upgrade must
fail.

`allow_setuid` is changed from true to false. The control mounts again.
"""

import os

from harness.files import read_text, write_file
from harness.scenario import IS_CONTROL, run_scenario


def check_cluster(cluster) -> str | None:
    mount, config_path = cluster.mounts[0], f"{cluster.directory}/mount.toml"
    text = read_text(config_path)

    def write_setting(value: str) -> None:
        header = "[mount_settings]\n"
        write_file(config_path, text.replace(header, f"{header}allow_setuid = {value}\n").encode())

    def mount_again() -> None:
        cluster.stop_processes(["mount-0"])
        cluster.start_mount(0)

    write_setting("true")
    mount_again()
    assert not os.statvfs(mount).f_flag & os.ST_NOSUID
    write_setting("false")
    if IS_CONTROL:
        mount_again()
    elif cluster.run_binary("upgrade", "mount", mount)[0]:
        return None
    if not os.statvfs(mount).f_flag & os.ST_NOSUID:
        return (
            "`upgrade mount` succeeded with allow_setuid = false, and the mount still lacks nosuid"
        )
    return None


run_scenario(check_cluster, nodes=5, mounts=1)
