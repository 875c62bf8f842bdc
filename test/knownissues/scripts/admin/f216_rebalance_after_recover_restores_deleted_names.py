#!/usr/bin/env python3
"""F216: deleted names return without a lost disk, because rebalance makes a speculative target ordinary.

A member of H misses two moves of a shard, which ends at G. While H is stopped, G reclaims deleted names. H starts while G
moves to new volumes, and rebalance directly follows group recover. CONTROL=1 keeps that member running during both moves.
REBALANCE_DELAY=3 is a second control.
"""
import json
import os
import shutil
import signal
import time

from harness import IS_CONTROL, run_scenario, wait_until

G_INDEXES, H_INDEXES, K_INDEXES, NEW_G_INDEXES, STALE_INDEX = range(5), range(5, 10), range(10, 15), range(15, 20), 5


def copy_volumes(cluster, indexes, new_indexes):
    for index, new_index in zip(indexes, new_indexes):
        shutil.copytree(path := cluster.get_path(f"node-{index}"), path + ".copy")
        shutil.rmtree(path)
        os.rename(path + ".copy", cluster.get_path(f"node-{new_index}"))


def recover_group(cluster, group, indexes):
    cluster.run_command("group", "recover", group, "--accept-data-loss", "--timeout", "30s",
                        "--moved-nodes", ",".join(cluster.get_addresses(indexes)))


def wait_until_serving(cluster):
    assert wait_until(lambda: all(node["state"] == "serving" for node in cluster.get_status()["nodes"]), 20, 0.3)


def reclaim_while_h_is_stopped(cluster):
    """Returns both group IDs, the deleted names and the recreated names. G runs, and H is stopped."""
    def select_names(names, group):
        replies = gateway.send_commands([("QUOREG.LOOKUP", name) for name in names])
        return [name for name, reply in zip(names, replies) if json.loads(reply)["group"] == group]

    def add_group(indexes):
        cluster.start_nodes(indexes)
        cluster.run_command("group", "add", "--timeout", "60s", *cluster.get_addresses(indexes))
        return cluster.get_group_id(cluster.get_address(indexes[0]))

    cluster.start_nodes(G_INDEXES)
    cluster.seeds = cluster.get_addresses(G_INDEXES)
    cluster.run_command("init", "--timeout", "60s", "--shard-count", 6, *cluster.seeds)
    gateway, group_g = cluster.start_gateway(99, "--timeout", "10s"), cluster.get_group_id(cluster.seeds[0])
    names = [f"name/{index}" for index in range(1200)]
    gateway.write_records(dict.fromkeys(names, "old"))
    group_h = add_group(H_INDEXES)
    cluster.stop_nodes(H_INDEXES, signal.SIGTERM)
    copy_volumes(cluster, H_INDEXES, H_INDEXES)
    cluster.start_nodes(H_INDEXES)
    recover_group(cluster, group_h, H_INDEXES)
    wait_until_serving(cluster)

    # A shard moves from H to K, and from there to G.
    names_of_h = select_names(names, group_h)
    if not IS_CONTROL:
        cluster.stop_nodes([STALE_INDEX], signal.SIGTERM)
    group_k = add_group(K_INDEXES)
    remaining = select_names(names, group_h)
    gateway.write_records(dict.fromkeys(remaining, "v" * 12000))  # group remove prefers the lighter group.
    cluster.run_command("group", "remove", "--timeout", "60s", group_k)
    cluster.stop_nodes(K_INDEXES)
    deleted = select_names(names_of_h, group_g)
    assert deleted
    for _ in range(2):
        gateway.send_commands([("DEL", name) for name in deleted])
    gateway.write_records(dict.fromkeys(remaining, "old"))
    time.sleep(12)

    # The command needs every group at its start, which an automatic cycle does not. H stops during the wait of R29.
    reclaim = cluster.start_command("reclaim", "reclaim", "--min-age", "10s", "--timeout", "4s")
    time.sleep(1.5)
    cluster.stop_nodes([index for index in H_INDEXES if index in cluster.nodes], signal.SIGTERM)
    print("reclaim exits with", reclaim.wait(60), cluster.read_log("reclaim")[:100])
    assert wait_until(lambda: not any(node.get("tombstone_count") for node in cluster.get_status()["nodes"]), 5)
    assert gateway.send_commands([("GET", name) for name in deleted]) == [None] * len(deleted)
    recreated, deleted = deleted[:20], deleted[20:]
    assert set(gateway.send_commands([("QUOREG.CREATE", name) for name in recreated])) == {"OK"}
    print(f"{len(deleted)} names are deleted, reclaimed, and read as absent; {len(recreated)} are created again")
    cluster.stop_nodes([99])
    return group_g, group_h, deleted, recreated


def read_names(cluster, deleted, recreated):
    """Returns whether a name has its value from before the delete."""
    gateway = cluster.start_gateway(99, "--timeout", "10s")
    replies = gateway.send_commands([("GET", name) for name in deleted])
    new_replies = gateway.send_commands([("GET", name) for name in recreated])
    cluster.stop_nodes([99])
    assert set(replies) <= {None, "old"} and set(new_replies) <= {"old", ""}, set(replies + new_replies)
    print(f"{replies.count('old')} of {len(deleted)} deleted names and {new_replies.count('old')} of {len(recreated)} "
          "recreated names have their old value", flush=True)
    return "old" in replies + new_replies


def print_warnings(cluster):
    for index in range(20):
        if index in cluster.nodes:
            for line in cluster.read_log(f"node-{index}").splitlines():
                if "same shards" in line or "left out" in line:
                    print(f"node {index}:", line[:150])


def check_deleted_names(cluster):
    group_g, _, deleted, recreated = reclaim_while_h_is_stopped(cluster)
    cluster.stop_nodes(G_INDEXES, signal.SIGTERM)
    copy_volumes(cluster, G_INDEXES, G_INDEXES)
    cluster.start_nodes(H_INDEXES)
    # A member frees void records once a second, counted from its start. G starts just after such a pass.
    time.sleep(5)
    start_time = time.monotonic()
    cluster.start_nodes(G_INDEXES)
    recover_group(cluster, group_g, G_INDEXES)
    print(f"group recover has ended {time.monotonic() - start_time:.2f} s after the start of G")
    time.sleep(float(os.environ.get("REBALANCE_DELAY", 0)))
    cluster.run_command("rebalance", "--timeout", "30s")
    wait_until_serving(cluster)
    print_warnings(cluster)
    return read_names(cluster, deleted, recreated)


run_scenario(check_deleted_names)
