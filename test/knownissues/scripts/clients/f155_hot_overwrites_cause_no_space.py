#!/usr/bin/env python3
"""C8, C24, C3: same-size overwrites of one hot name make an almost empty group refuse new names with "no space".

Each node has its own volume of 32 MiB. CONTROL=1 gives each writer its own name, at the same size and rate.
Needs root.
"""

import os
import subprocess
import sys
import tempfile
import time

from quoreg_helper import IS_CONTROL, Cluster, Connection, encode_command, run_script

WRITER_COUNT, VALUE, ROUND_SECONDS = 20, b"x" * 30000, 0.04


def check_bug():
    with Cluster() as cluster:
        for index in range(5):
            data_directory = os.path.join(cluster.directory, f"node-{index}")
            os.mkdir(data_directory)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", data_directory], check=True)
        cluster.start_nodes()
        port = cluster.start_gateway()
        writers = [(Connection(port), f"hot/{index if IS_CONTROL else 0}") for index in range(WRITER_COUNT)]
        for writer, name in writers:
            if (reply := writer.run_command("SET", name, VALUE)) != "OK":
                raise RuntimeError(f"initial SET: {reply}")
        neighbor, refusals, round_count, deadline = Connection(port), [], 0, time.monotonic() + 8
        while (start_time := time.monotonic()) < deadline:
            round_count += 1
            for writer, name in writers:
                writer.socket.sendall(encode_command("SET", name, VALUE))
            if "no space" in (reply := neighbor.run_command("SET", f"new/{round_count}", "v")):
                refusals.append(reply)
            for writer, _ in writers:
                writer.read_reply()
            time.sleep(max(0, start_time + ROUND_SECONDS - time.monotonic()))
        print(f"{round_count * WRITER_COUNT / 8:.0f} overwrites per second; "
              f"{len(refusals)} of {round_count} SETs of 1 byte were refused: {refusals[:1]}")
        print(cluster.run_cli("status").stdout.decode())
        return bool(refusals)


if len(sys.argv) == 1:  # The mounts end with the private mount namespace of the child.
    with tempfile.TemporaryDirectory() as temporary_directory:
        exit_code = subprocess.call(["unshare", "--mount", sys.executable, __file__, "child"],
                                    env=dict(os.environ, TMPDIR=temporary_directory))
    sys.exit(exit_code)
run_script(check_bug)
