#!/usr/bin/env python3
"""C24, G4: in a full group, refused SETs keep their reservations, so DEL of an absent name fails with "no space".

CONTROL=1 sends no SETs during the DELs. Requires root.
"""
import collections, threading
from cluster_helper import *

VALUE = b"x" * 20000


def test(cluster):
    for index in range(5):
        cluster.mount_node_volume(index, 32 * MIB)
    connection = cluster.start_cluster()
    name_count = 0
    while not all("near or above" in cluster.read_log(index) for index in range(5)):
        name_count += not is_error(connection.run_command("SET", f"fill/{name_count}", VALUE))
    time.sleep(2)
    is_finished, set_replies = threading.Event(), collections.Counter()

    def send_sets():
        writer = Connection(cluster.gateway_port)
        while not IS_CONTROL and not is_finished.wait(0.01):
            set_replies.update(reply[:12] for reply in writer.run_pipeline([("SET", f"new/{index}", VALUE) for index in range(8)]))

    thread = threading.Thread(target=send_sets)
    thread.start()
    delete_replies, deadline = collections.Counter(), time.monotonic() + 6
    while time.monotonic() < deadline:
        delete_replies[connection.run_command("DEL", f"absent/{delete_replies.total()}")] += 1
        time.sleep(0.003)
    is_finished.set()
    thread.join()
    print(f"records: {name_count * len(VALUE) / (32 * MIB):.0%} of the volume; SET: {dict(set_replies)}; DEL: {dict(delete_replies)}")
    return any(is_error(reply) and "no space" in reply for reply in delete_replies)


run_test(test)
