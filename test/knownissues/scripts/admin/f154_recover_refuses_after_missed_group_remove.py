#!/usr/bin/env python3
"""O30: group recover refuses permanently if the surviving disks missed the removal of another group.

CONTROL=1 stops the survivors after the removal.
"""
import signal

from harness import IS_CONTROL, run_scenario


def check_recovery(cluster):
    cluster.start_nodes(range(10))
    cluster.seeds = cluster.get_addresses(range(5))
    cluster.run_command("init", "--shard-count", 4, *cluster.seeds)
    cluster.run_command("group", "add", *cluster.get_addresses(range(5, 10)))
    group, removed = (cluster.get_group_id(cluster.get_address(index)) for index in (0, 5))
    for name in map(str, range(100)):
        cluster.run_command("put", name, "position", is_quiet=True)
        if cluster.get_location(name)["group"] == group:
            break
    if not IS_CONTROL:
        cluster.stop_nodes([0, 1], signal.SIGTERM)
    cluster.run_command("group", "remove", removed)
    cluster.stop_nodes(list(cluster.nodes), signal.SIGTERM)
    cluster.wipe_nodes(range(2, 10))
    cluster.start_nodes(range(5))
    for _ in range(2):
        result = cluster.run_command("group", "recover", group, "--accept-data-loss", check=False)
    cluster.run_command("get", name, check=False)
    if result.returncode:
        cluster.run_command("group", "remove", removed, "--timeout", "2s", check=False)
    return result.returncode != 0


run_scenario(check_recovery)
