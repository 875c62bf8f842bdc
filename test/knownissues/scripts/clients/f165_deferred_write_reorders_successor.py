#!/usr/bin/env python3
"""A deferred write of a closed connection, or its successor, still replaces a newer acknowledged write (F165).

A slow link hides the client's close. Another client writes the name during a stall of 100 ms, so that the first abandoned
write finds a later one and is deferred. CONTROL=1 omits that write. Requires root and a network namespace.
"""

import ctypes
import os
import signal
import socket
import subprocess
import time

from quoreg_helper import IS_CONTROL, Cluster, Connection, encode_command, run_script, wait_until

RATE = os.environ.get("RATE", "100mbit")
PADDING_BYTES = int(os.environ.get("PADDING_BYTES", 3_500_000))
TRIAL_COUNT = int(os.environ.get("TRIAL_COUNT", 8))
# Each mode has the abandoned commands, the newer command and the expected value. The name follows the first word.
ABANDONED, NEWER, EXPECTED = {
    "repeated": ([("SET", "older"), ("SET", "old".ljust(70_000))], ("SET", "new"), b"new"),
    "delete_set": ([("DEL",), ("SET", "old")], ("SET", "new"), b"new"),
    "create": ([("QUOREG.CREATE",)], ("DEL",), None),
    "delete": ([("DEL",)], ("QUOREG.CREATE",), b""),
    "single": ([("SET", "old")], ("SET", "new"), b"new"),
}[os.environ.get("MODE", "repeated")]
STALL_SECONDS = 0.1
GATEWAY_ADDRESS = ("10.9.0.1", 6379)
CLONE_NEWNET, SO_SNDBUFFORCE = 0x40000000, 32


def create_client_sockets():
    """Returns unconnected sockets of a new network namespace."""
    libc, original = ctypes.CDLL(None), os.open("/proc/self/ns/net", os.O_RDONLY)
    if libc.unshare(CLONE_NEWNET):
        raise RuntimeError("unshare failed")
    subprocess.run(f"ip link add client type veth peer name server netns /proc/{os.getpid()}/fd/{original} && "
                   "ip address add 10.9.0.2/24 dev client && ip link set client up && "
                   f"tc qdisc add dev client root tbf rate {RATE} burst 128k limit 8m", shell=True, check=True)
    sockets = [socket.socket() for _ in range(TRIAL_COUNT)]
    libc.setns(original, CLONE_NEWNET)
    subprocess.run("ip address add 10.9.0.1/24 dev server && ip link set server up", shell=True, check=True)
    return sockets


def abandon_and_rewrite(client, healthy, name):
    if os.environ.get("FULL_CLOSE") == "1":
        client.close()
    else:
        client.shutdown(socket.SHUT_WR)  # This is ioredis's disconnect().
    if healthy.run_command(NEWER[0], name, *NEWER[1:]) not in ("OK", 0, 1):
        raise RuntimeError("the newer write failed")


def check_bug():
    sockets = create_client_sockets()
    with Cluster() as cluster:
        cluster.start_nodes()
        gateway = cluster.start_process("stalled", "gateway", "--seeds", cluster.seeds, "--insecure", "--listen", "10.9.0.1:6379")
        healthy, lost_count = Connection(cluster.start_gateway()), 0
        healthy.run_command("GET", "warm-up")
        wait_until(lambda: socket.socket().connect_ex(GATEWAY_ADDRESS) == 0, "the gateway listened")
        padding = b"".join(encode_command("SET", f"padding/{index}", b"x" * 50_000) for index in range(PADDING_BYTES // 50_000))
        for trial, client in enumerate(sockets):
            name = f"driver/{trial}"
            client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2 << 20)  # Autotuning reaches 4 MiB on a busy connection.
            client.connect(GATEWAY_ADDRESS)
            client.sendall(encode_command("GET", name))
            client.recv(100)
            gateway.send_signal(signal.SIGSTOP)
            end_time = time.monotonic() + STALL_SECONDS
            time.sleep(0.01)
            client.sendall(encode_command("SET", "first", b"x" * 200_000) +
                           b"".join(encode_command(command[0], name, *command[1:]) for command in ABANDONED) + padding)
            time.sleep(0.02)
            if not IS_CONTROL:
                healthy.run_command(*(("SET", name, "intermediate") if NEWER[0] == "SET" else ("DEL", name)))
            time.sleep(max(0, end_time - time.monotonic()))
            gateway.send_signal(signal.SIGCONT)
            time.sleep(0.055)
            abandon_and_rewrite(client, healthy, name)
            time.sleep(0.6)
            value = healthy.run_command("GET", name)
            lost_count += value != EXPECTED
            print(f"trial={trial} value={value and value[:5]}")
            client.close()
        print(f"{lost_count} of {TRIAL_COUNT} acknowledged writes were replaced")
        return lost_count > 0


run_script(check_bug)
