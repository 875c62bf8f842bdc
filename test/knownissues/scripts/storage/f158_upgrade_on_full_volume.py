#!/usr/bin/env python3
"""C20, C23: nodes whose volumes another program has filled must restart with the new release as they do with 0.3.0.

CONTROL=1 restarts with 0.3.0 (OLD_BINARY). FREE_BLOCK_COUNT blocks stay free at the last restart. Requires root.
"""
import cluster_helper
from cluster_helper import *

OLD_BINARY = os.environ["OLD_BINARY"]


def fill_volume(path, free_block_count=0):
    with open(path, "ab", buffering=0) as filler:
        try:
            while True:
                filler.write(b"x" * 64 * KIB)
        except OSError:
            filler.truncate(os.path.getsize(path) - free_block_count * 4096)


def test(cluster):
    paths = [os.path.join(cluster.mount_node_volume(index, 32 * MIB), "other.log") for index in range(5)]
    cluster_helper.BINARY = OLD_BINARY
    connection = cluster.start_cluster()
    connection.run_setup([("SET", f"driver/{index}", "old") for index in range(100)])
    time.sleep(1)
    steps = [(OLD_BINARY, 0)] * int(os.environ.get("RESTART_COUNT", 1))
    for binary, free_block_count in steps + [(OLD_BINARY if IS_CONTROL else BINARY, int(os.environ.get("FREE_BLOCK_COUNT", 1)))]:
        for index in range(5):
            cluster.stop_process(index)
            fill_volume(paths[index], free_block_count)
        cluster_helper.BINARY = binary
        cluster.start_nodes(range(5))
        is_ready = cluster.wait_until_ready(range(5), 10)
        print(binary, is_ready, cluster.get_health(0), connection.run_command("GET", "driver/1"),
              connection.run_command("SET", "driver/2", "new"), sorted(os.listdir(cluster.get_data_directory(0))))
    return not is_ready


run_test(test)
