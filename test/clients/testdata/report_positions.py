"""Report ascending positions until stdin closes, as reportPositions in drivers_test.go does.

Arguments: command, name, addresses.
"""

import itertools
import json
import select
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

REPORT_INTERVAL_SECONDS = 0.05
REPORT_TIMEOUT_SECONDS = 1

command, name, *addresses = sys.argv[1:]
uses_defaults = command == "QUOREG.SETAT"
options = {} if uses_defaults else {"retry": Retry(NoBackoff(), 0), "socket_timeout": REPORT_TIMEOUT_SECONDS}
clients = [redis.Redis(host, int(port), **options) for host, port in (address.split(":") for address in addresses)]
counts = {"abandoned": 0, "failed": 0, "superseded": 0}


def send_report(client: redis.Redis, *arguments: int) -> None:
    try:
        if client.execute_command(command, name, *arguments) == 0:
            counts["superseded"] += 1
    except redis.RedisError as error:
        print(f"redis-py: {error}", file=sys.stderr)
        counts["failed"] += 1
        raise


with ThreadPoolExecutor(max_workers=16) as executor:
    for position in itertools.count(1):
        timestamp = [time.time_ns() // 1000] if uses_defaults else []
        report = executor.submit(send_report, clients[counts["abandoned"] % len(clients)], *timestamp, position)
        try:
            report.result(REPORT_TIMEOUT_SECONDS)
        except (redis.RedisError, TimeoutError):
            counts["abandoned"] += 1
        if select.select([sys.stdin], [], [], REPORT_INTERVAL_SECONDS)[0]:
            break
print(json.dumps(counts))
