#!/usr/bin/env python3
"""O33, F84: an older backup still replaces values that a repeated restore of a newer one has reported and clients have read.

Trigger: a restore of the newer backup reaches two members before a crash, and one of the older backup reaches two others
before a second crash. The newer backup is then restored again. CONTROL=1 omits the first interrupted restore.
"""
import resource

from harness import *

NAME_COUNT = 1000
MAX_ATTEMPT_COUNT = 2


def create_backups(fixture):
    source = Cluster(fixture)
    for version in ("older", "newer"):
        with open(fixture.get_path("records.jsonl"), "w") as records:
            for index in range(NAME_COUNT):
                records.write(json.dumps({"name": f"driver/{index}", "value": f"{version}-{index}"}) + "\n")
        source.run_checked("import", "records.jsonl", "--overwrite")
        source.run_checked("backup", f"{version}.backup")
    source.stop_processes()


def scan_values(cluster):
    return dict(line.split("\t") for line in cluster.run_checked("scan", "--timeout", "20s").splitlines())


def count_serving_members(cluster):
    exit_code, output = cluster.run_command("status", "--json")
    return json.loads(output)["groups"][0]["serving_member_count"] if exit_code == 0 else 0


def interrupt_restore(cluster, path, failing_ports):
    time.sleep(3)  # The commits that follow a start end within this time.
    for port in failing_ports:  # Their next write fails, which is equivalent to a crash before their commit.
        resource.prlimit(cluster.nodes[port].pid, resource.RLIMIT_FSIZE, (0, 0))
    if path:
        exit_code, output = cluster.run_command("restore", path, "--timeout", "3s")
        print(f"restore {path}: exit_code={exit_code} output={output[:110]!r}")
    for port in cluster.ports:
        cluster.kill_node(port)


def run_attempt(fixture):
    cluster = Cluster(fixture)
    majority, minority = cluster.ports[:3], cluster.ports[3:]
    interrupt_restore(cluster, None if IS_CONTROL else "newer.backup", cluster.ports[2:])
    for port in cluster.ports[2:]:
        cluster.start_node(port)
    wait_until(lambda: count_serving_members(cluster) == 3, interval=0.3)
    interrupt_restore(cluster, "older.backup", majority[2:])
    for port in majority:
        cluster.start_node(port)
    wait_until(lambda: count_serving_members(cluster) == 3, interval=0.3)
    _, output = cluster.run_command("restore", "newer.backup")
    print("restore newer.backup:", [line for line in output.splitlines() if line.startswith("Restored")])
    restored = [name for name, value in scan_values(cluster).items() if value.startswith("newer")]
    for port in minority:
        cluster.start_node(port)
    wait_until(lambda: count_serving_members(cluster) == 5, interval=0.3)
    time.sleep(5)  # Background repair runs within this time.
    values = scan_values(cluster)
    replaced = [name for name in restored if not values[name].startswith("newer")]
    print(f"{len(replaced)} of the {len(restored)} names that were read with the newer value now have the older one",
          [(name, values[name]) for name in replaced[:2]])
    cluster.stop_processes()
    return len(replaced) > 0


def test_restore(fixture):
    create_backups(fixture)
    return any(run_attempt(fixture) for _ in range(1 if IS_CONTROL else MAX_ATTEMPT_COUNT))


run_script(test_restore)
