#!/usr/bin/env python3
"""F182: a bulk load of 60 MB that half-closes is refused many DELs, with no fault and no other client.

CONTROL=1 omits the half-close.
"""
import collections, os, socket, threading, time
from quoreg_helper import IS_CONTROL, Cluster, Connection, encode_command, run_script

def send_load(connection, payload):
    connection.socket.sendall(payload)
    if not IS_CONTROL:
        connection.socket.shutdown(socket.SHUT_WR)

def create_commands(mode):
    value = b"x" * 100_000
    for index in range(600):
        if mode == "repeated":
            yield "SET", f"{mode}/{index % 100}", b"%d " % index + value
        elif mode == "create":
            yield "QUOREG.CREATE", f"{mode}/{index}"
            yield "SET", f"{mode}/{index}", value
        else:
            yield "DEL", f"{mode}/{index}"
            yield "SET", f"{mode}/{index}", value

def check_bug():
    with Cluster() as cluster:
        cluster.start_nodes()
        port, has_bug = cluster.start_gateway(), False
        for mode in os.environ.get("MODES", "delete").split(","):
            connection, commands = Connection(port), list(create_commands(mode))
            connection.run_command("GET", "warm-up")
            payload, start_time = b"".join(encode_command(*command) for command in commands), time.monotonic()
            threading.Thread(target=send_load, args=(connection, payload), daemon=True).start()
            counts = collections.Counter((command[0], str(connection.read_reply())[:60]) for command in commands)
            print(mode, f"{time.monotonic() - start_time:.1f} s", dict(counts))
            has_bug |= any("UNAVAILABLE" in reply for _, reply in counts)
        return has_bug

run_script(check_bug)
