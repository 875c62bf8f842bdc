"""Store each position report on stdin (one JSON object per line), unless the driver has a later one.

The time of the report is the version of the write, so reports may be repeated, resent or out of order.
The driver's app gives each new report a later time. A report with is_offline deletes the position.
"""

import argparse
import json
import os
import sys
import time

import redis

MICROSECONDS_PER_SECOND = 1_000_000
# These errors concern one report, such as a very late one, and must not stop the others.
REPORT_ERROR_PREFIXES = ("EXPIRED", "invalid argument")
TRANSIENT_ERROR_CODES = ("UNAVAILABLE", "UNKNOWNOUTCOME", "OVERLOADED")
RETRY_DELAY_SECONDS = 0.5
MAX_RETRY_COUNT = 60


def store_report(client: redis.Redis, report: dict) -> bool:
    """Return False if the driver's position is from a later report."""
    timestamp = round(report["reported_at"] * MICROSECONDS_PER_SECOND)
    value = json.dumps(report, separators=(",", ":"))
    # The hash tag is the home city, also while the driver visits another city.
    name = f"driver/{{{report['home_city']}}}/{report['driver']}/position"
    if report.get("is_offline"):  # DEL would take its version from another clock, and could supersede the next report.
        return client.execute_command("QUOREG.DELAT", name, timestamp) == 1
    return client.execute_command("QUOREG.SETAT", name, timestamp, value) == 1


def store_report_with_retries(client: redis.Redis, report: dict) -> bool:
    """Repeat store_report after a transient error. A client from a URL does not resend commands by itself."""
    for _ in range(MAX_RETRY_COUNT):
        try:
            return store_report(client, report)
        except redis.RedisError as error:
            is_connection_lost = isinstance(error, (redis.ConnectionError, redis.TimeoutError))
            if isinstance(error, redis.AuthenticationError) or not (
                is_connection_lost or str(error).startswith(TRANSIENT_ERROR_CODES)
            ):
                raise
            print(f"retrying: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)
    return store_report(client, report)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateway", default="redis://127.0.0.1:7379", help="URL of a gateway or a load balancer")
    client = redis.Redis.from_url(parser.parse_args().gateway, password=os.environ.get("QUOREG_PASSWORD"))
    for line in filter(str.strip, sys.stdin):
        try:
            print("stored" if store_report_with_retries(client, json.loads(line)) else "superseded", flush=True)
        except redis.ResponseError as error:
            if not str(error).startswith(REPORT_ERROR_PREFIXES):
                raise
            print(f"dropped: {error}", flush=True)


if __name__ == "__main__":
    main()
