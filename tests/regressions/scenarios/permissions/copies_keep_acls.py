"""Each program that copies a tree keeps its ACLs, also below another default ACL."""

import os

from harness.commands import BINARY, check_command
from harness.scenario import run_scenario
from harness.trees import create_sample_tree, list_differences


def check_cluster(cluster):
    create_sample_tree(source := f"{cluster.scratch_directory}/source")
    os.mkdir(team := f"{cluster.mounts[0]}/team")
    check_command("setfacl", "-m", "d:u:1009:rwx", team)
    load = f"{BINARY} import --config {cluster.directory}/mount.toml"
    pack = f"--format=pax --acls --xattrs --xattrs-include='user.*' -cf - -C {source} ."
    commands = {
        "cp": f"cp -a {source} {team}/cp",
        "rsync": f"rsync -aHAX {source}/ {team}/rsync",
        "tar": f"mkdir {team}/tar && tar {pack} | tar --acls --xattrs -xpf - -C {team}/tar",
        "import": f"{load} {source} /team/import",
        "import-tar": f"tar {pack} | {load} - /team/import-tar",
        "tree": f"{BINARY} tree copy {team}/import {team}/tree",
    }
    violations = []
    for name, command in commands.items():
        check_command(command)
        violations += list_differences(f"{cluster.mounts[1]}/team/{name}", source)
    # A repeated copy notices a changed ACL.
    check_command("setfacl", "-m", "u:1002:r--", f"{source}/shared/after")
    check_command("setfacl", "-k", f"{source}/shared")
    for name in "import", "import-tar", "tree":
        check_command(commands[name])
        violations += list_differences(f"{cluster.mounts[1]}/team/{name}", source)
    return violations


run_scenario(check_cluster, nodes=5)
