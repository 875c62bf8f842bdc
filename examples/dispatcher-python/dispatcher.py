"""Assign each trip on stdin (one JSON object per line) to the nearest free driver.

This process must be the only writer of driver/{<city>}/<id>/assignment for its range of drivers.
It first writes each assignment to driver/{<city>}/<first id>/intent, from which a replacement finishes it.
"""

import argparse
import json
import math
import os
import sys
import time
from collections import deque

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

TIMEOUT_SECONDS = 3  # Above the gateway's --timeout.
RETRY_DELAY_SECONDS = 0.1
MAX_ATTEMPT_COUNT = 6
MAX_POSITION_AGE_SECONDS = 300
TRANSIENT_ERROR_CODES = ("UNAVAILABLE", "UNKNOWNOUTCOME", "OVERLOADED")


class Gateways:
    """Sends commands to one gateway, and fails over to the next after an error."""

    def __init__(self, urls: list[str]) -> None:
        self._clients = deque(
            redis.Redis.from_url(
                url.strip(),
                password=os.environ.get("QUOREG_PASSWORD"),
                retry=Retry(NoBackoff(), retries=0),  # Each retry goes to the next gateway instead.
                socket_timeout=TIMEOUT_SECONDS,  # redis-py closes the connection after a timeout.
            )
            for url in urls
        )

    def run_repeatable_command(self, *command: str) -> list[bytes | None] | int:
        """Run a read or a QUOREG.SETAT."""
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                return self._clients[0].execute_command(*command)
            except redis.RedisError as error:
                if isinstance(error, redis.ResponseError) and not str(error).startswith(TRANSIENT_ERROR_CODES):
                    raise
                print(f"{command[0]} failed, switching gateway: {error}", file=sys.stderr)
                self._clients.rotate(-1)
                time.sleep(RETRY_DELAY_SECONDS)
        raise redis.ConnectionError(f"{command[0]} failed in all {MAX_ATTEMPT_COUNT} attempts")


class Dispatcher:
    """Owns the assignments of a range of the drivers with one home city."""

    def __init__(self, gateways: Gateways, city: str, drivers: range) -> None:
        self._gateways = gateways
        self._prefix = f"driver/{{{city}}}"  # The hash tag keeps each MGET within one group.
        self._drivers = drivers
        # This process is their only writer, so it reads the assignments once.
        self._assignments = self._read_records("assignment")
        self._intent_name = f"{self._prefix}/{drivers.start}/intent"
        self._intent_timestamp = 0
        self._finish_previous_intent()

    def assign_trip(self, trip: dict) -> int | None:
        """Return the driver of trip, or None if no driver is free."""
        for driver, assignment in self._assignments.items():
            if assignment["trip"] == trip["trip"]:  # The trip was delivered twice.
                return driver
        positions = self._read_records("position")
        free_drivers = [driver for driver, position in positions.items() if self._is_free(driver, position)]
        if not free_drivers:
            return None
        driver = min(free_drivers, key=lambda candidate: compute_distance(positions[candidate], trip))
        timestamp = advance_timestamp(self._assignments.get(driver, {}).get("timestamp", 0))
        sequence = positions[driver]["completed_sequence"] + 1
        assignment = {"trip": trip["trip"], "sequence": sequence, "timestamp": timestamp}
        self._store_intent({"driver": driver, "assignment": assignment})
        self._store_assignment(driver, assignment)
        self._store_intent({})
        return driver

    def _finish_previous_intent(self) -> None:
        """Store the assignment that the previous dispatcher may have sent, which could otherwise appear at any time."""
        [value] = self._gateways.run_repeatable_command("MGET", self._intent_name)
        intent = json.loads(value or "{}")
        self._intent_timestamp = intent.get("timestamp", 0)
        if (driver := intent.get("driver")) in self._drivers:
            assignment = intent["assignment"]
            if self._assignments.get(driver, {}).get("timestamp", 0) < assignment["timestamp"]:
                # The original timestamp may have expired. The app ignores a repeated sequence.
                self._store_assignment(driver, {**assignment, "timestamp": advance_timestamp(assignment["timestamp"])})
        self._store_intent({})  # This supersedes an intent that is still in transit, whose assignment was never sent.

    def _store_intent(self, intent: dict) -> None:
        self._intent_timestamp = advance_timestamp(self._intent_timestamp)
        self._store_record(self._intent_name, {**intent, "timestamp": self._intent_timestamp})

    def _store_assignment(self, driver: int, assignment: dict) -> None:
        self._store_record(f"{self._prefix}/{driver}/assignment", assignment)
        self._assignments[driver] = assignment

    def _store_record(self, name: str, record: dict) -> None:
        # A failed attempt may still take effect, so every attempt has the same name, timestamp and value.
        timestamp = str(record["timestamp"])
        if not self._gateways.run_repeatable_command("QUOREG.SETAT", name, timestamp, json.dumps(record)):
            raise RuntimeError(f"{name} has a version above {timestamp}: it has another writer")

    def _is_free(self, driver: int, position: dict) -> bool:
        assigned_sequence = self._assignments.get(driver, {}).get("sequence", 0)
        is_recent = time.time() - position["reported_at"] < MAX_POSITION_AGE_SECONDS
        return is_recent and position["completed_sequence"] >= assigned_sequence

    def _read_records(self, suffix: str) -> dict[int, dict]:
        names = [f"{self._prefix}/{driver}/{suffix}" for driver in self._drivers]
        values = self._gateways.run_repeatable_command("MGET", *names)
        return {driver: json.loads(value) for driver, value in zip(self._drivers, values) if value}


def advance_timestamp(previous: int) -> int:
    """Return Unix microseconds above previous, even if the clock steps back."""
    return max(time.time_ns() // 1000, previous + 1)


def compute_distance(position: dict, trip: dict) -> float:
    """Return the equirectangular distance in degrees of latitude."""
    scale = math.cos(math.radians(trip["latitude"]))
    return math.hypot(position["latitude"] - trip["latitude"], (position["longitude"] - trip["longitude"]) * scale)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", default="redis://127.0.0.1:7379", help="comma-separated gateway URLs")
    parser.add_argument("--city", default="helsinki", help="home city of the drivers")
    parser.add_argument("--first-driver", type=int, default=0)
    parser.add_argument("--driver-count", type=int, default=20)
    options = parser.parse_args()

    drivers = range(options.first_driver, options.first_driver + options.driver_count)
    dispatcher = Dispatcher(Gateways(options.gateways.split(",")), options.city, drivers)
    for line in filter(str.strip, sys.stdin):
        trip = json.loads(line)
        print(json.dumps({"trip": trip["trip"], "driver": dispatcher.assign_trip(trip)}), flush=True)


if __name__ == "__main__":
    main()
