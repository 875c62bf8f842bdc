#!/usr/bin/env python3
"""After the lossless move to new volumes (O23), a timestamped write that is seconds old fails with EXPIRED.

CONTROL=1 restarts the nodes on their original directories.
"""
import os
import shutil
import signal
import time

from harness import IS_CONTROL, run_scenario


def check_timestamps(cluster):
    cluster.start_nodes(range(5))
    cluster.seeds = cluster.get_addresses(range(5))
    cluster.run_command("init", *cluster.seeds)
    group = cluster.get_group_id(cluster.get_address(0))
    expected = cluster.start_gateway().send_command("QUOREG.SETAT", "driver/1", time.time_ns() // 1000, "old")
    print("SETAT before the move:", expected)
    assert expected in ("OK", 1)
    cluster.stop_nodes([99, *range(5)], signal.SIGTERM)
    if not IS_CONTROL:
        for index in range(5):
            path = cluster.get_path(f"node-{index}")
            os.rename(path, path + ".original")
            shutil.copytree(path + ".original", path)
    cluster.start_nodes(range(5))
    report_time = time.time_ns() // 1000
    time.sleep(11)  # The last 10 s before a forced recovery do not expire.
    if not IS_CONTROL:
        cluster.run_command("group", "recover", group, "--accept-data-loss", "--moved-nodes", ",".join(cluster.seeds))
    connection = cluster.start_gateway()
    replies = [connection.send_command("QUOREG.SETAT", name, report_time, "new") for name in ("driver/1", "driver/2")]
    print(f"SETAT with an age of {time.time() - report_time / 1e6:.0f} s:", replies)
    print("GET:", connection.send_command("GET", "driver/1"))
    return any("EXPIRED" in str(reply) for reply in replies)


run_scenario(check_timestamps)
