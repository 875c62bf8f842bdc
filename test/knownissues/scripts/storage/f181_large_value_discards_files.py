#!/usr/bin/env python3
"""C23, C24: after one accepted large value, a node removes its files on a full volume, cannot replace them, and stops committing.

Each node has 4 MB of records on a volume of 64 MiB with 10 MiB free. One SET of VALUE_BYTES succeeds (CONTROL=1 omits it).
Another program then appends to a file whenever there is space, every FILL_SECONDS. Requires root.
"""
import random, threading
from cluster_helper import *

NAME_COUNT = 400
VALUE_BYTES = int(os.environ.get("VALUE_BYTES", 500_000))
FILL_SECONDS = float(os.environ.get("FILL_SECONDS", 0.0005))


def reduce_free_space(volume, free_bytes):
    status = os.statvfs(volume)
    with open(os.path.join(volume, "other.log"), "ab") as file:
        try:
            os.posix_fallocate(file.fileno(), file.tell(), status.f_bavail * status.f_frsize - free_bytes)
        except OSError:
            pass


def test(cluster):
    volumes, stop_event = [cluster.mount_node_volume(index, 64 * MIB) for index in range(5)], threading.Event()
    connection = cluster.start_cluster()
    connection.run_setup([("SET", f"driver/{index}", b"x" * 10_000) for index in range(NAME_COUNT)])

    def measure_segments(index):
        """Returns the number of segment files and their total KiB."""
        try:
            sizes = [entry.stat().st_size for entry in os.scandir(cluster.get_data_directory(index)) if entry.name.startswith("segment-")]
        except FileNotFoundError:
            return measure_segments(index)
        return len(sizes), sum(sizes) // KIB

    def overwrite_values(duration):
        """Returns the number of failed overwrites."""
        replies, deadline = [], time.monotonic() + duration
        while time.monotonic() < deadline:
            replies += connection.run_pipeline([("SET", f"driver/{random.randrange(NAME_COUNT)}", b"y" * 10_000) for _ in range(10)])
            time.sleep(0.02)
        print(f"{replies.count('OK')} of {len(replies)} overwrites succeeded; (files, KiB):", [measure_segments(index) for index in range(5)])
        return len(replies) - replies.count("OK")

    def fill_volumes():
        while not stop_event.wait(FILL_SECONDS):
            for volume in volumes:
                reduce_free_space(volume, 0)

    for free_bytes, duration in ((16 * MIB, 3), (10 * MIB, 1.2)):
        for volume in volumes:
            reduce_free_space(volume, free_bytes)
        if overwrite_values(duration):
            raise RuntimeError("overwrites failed before the trigger")
    if not IS_CONTROL and connection.run_command("SET", "route/1", b"z" * VALUE_BYTES) != "OK":
        raise RuntimeError("the large SET failed")
    time.sleep(float(os.environ.get("GAP_SECONDS", 0)))
    filler = threading.Thread(target=fill_volumes)
    filler.start()
    try:
        overwrite_values(4)
        failure_count = overwrite_values(5)
        print("DEL:", connection.run_command("DEL", "route/1"))
        health = [cluster.get_health(index) for index in range(5)]
        print("/readyz:", [status for status, _ in health], [text for status, text in health if status != 200][:1])
        return failure_count > 0 or any(status != 200 for status, _ in health)
    finally:
        stop_event.set()
        filler.join()


run_test(test)
