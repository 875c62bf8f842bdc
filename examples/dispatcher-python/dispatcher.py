"""Assign each trip on stdin (one JSON object per line) to the nearest free driver.

A watch keeps the positions in an R-tree. That can lag, so the candidates are read again before one is assigned.
The process that started last for a range of drivers is the only writer of their driver/{<city>}/<id>/assignment.
An earlier one exits at its next trip. docs/modeling.md explains this under "Failing over a single writer".
"""

import argparse
import json
import math
import os
import sys
import threading
import time
import uuid
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry
from rtree.index import Index

TIMEOUT_SECONDS = 3  # Above the gateway's --timeout.
RETRY_DELAY_SECONDS = 0.1
PING_INTERVAL_SECONDS = 1
HEARTBEAT_INTERVAL_SECONDS = 1
HEARTBEAT_TTL_SECONDS = 5
MAX_ATTEMPT_COUNT = 6
MAX_MGET_LENGTH = 5000
CANDIDATE_COUNT = 8
MAX_POSITION_AGE_SECONDS = 300
TRANSIENT_ERROR_CODES = ("UNAVAILABLE", "UNKNOWNOUTCOME", "OVERLOADED")


class ReplacedError(Exception):
    """Another dispatcher has taken over the drivers."""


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

    def run_repeatable_command(self, *command: str) -> Any:
        """Run a command whose repeated or late execution is harmless, such as a read or a QUOREG.SETAT."""
        for _ in range(MAX_ATTEMPT_COUNT):
            try:
                return self._clients[0].execute_command(*command)
            except redis.RedisError as error:
                self._switch_gateway(command[0], error)
        raise redis.ConnectionError(f"{command[0]} failed in all {MAX_ATTEMPT_COUNT} attempts")

    def store_version(self, name: str, timestamp: int, value: str) -> None:
        # A failed attempt may still take effect, so every attempt has the same name, timestamp and value.
        if not self.run_repeatable_command("QUOREG.SETAT", name, str(timestamp), value):
            raise ReplacedError(f"{name} has a version above {timestamp}")

    def scan_names(self, pattern: str) -> list[str]:
        cursor, names = None, []
        while cursor != 0:
            cursor, page = self.run_repeatable_command("SCAN", str(cursor or 0), "MATCH", pattern, "COUNT", "5000")
            names += [name.decode() for name in page]
        return names

    def watch_names(self, pattern: str) -> Iterator[tuple[bytes, bytes]]:
        """Yield the channel and payload of each message. Each new connection begins with a snapshot."""
        while True:
            try:
                with self._clients[0].pubsub() as subscription:
                    subscription.psubscribe(f"__watch__:{pattern}")
                    yield from receive_messages(subscription)
            except redis.RedisError as error:
                self._switch_gateway("PSUBSCRIBE", error)

    def _switch_gateway(self, command: str, error: redis.RedisError) -> None:
        if isinstance(error, redis.ResponseError) and not str(error).startswith(TRANSIENT_ERROR_CODES):
            raise error
        print(f"{command} failed, switching gateway: {error}", file=sys.stderr)
        self._clients.rotate(-1)
        time.sleep(RETRY_DELAY_SECONDS)


def receive_messages(subscription: redis.client.PubSub) -> Iterator[tuple[bytes, bytes]]:
    """Yield messages until the gateway fails. Only a PING tells a paused gateway from one without changes."""
    while True:
        message = subscription.get_message(timeout=PING_INTERVAL_SECONDS)
        if message is None:
            subscription.ping()
            message = subscription.get_message(timeout=TIMEOUT_SECONDS)
        if message is None:
            raise redis.TimeoutError(f"no reply to PING within {TIMEOUT_SECONDS} s")
        if message["type"] == "pmessage":
            yield message["channel"], message["data"]


class PositionIndex:
    """Holds the latest known position of each driver."""

    def __init__(self) -> None:
        self._positions: dict[int, dict] = {}
        self._tree = Index()

    def set_position(self, driver: int, position: dict | None) -> None:
        if previous := self._positions.pop(driver, None):
            self._tree.delete(driver, project_point(previous))
        if position:
            self._positions[driver] = position
            self._tree.insert(driver, project_point(position))

    def find_nearest(self, trip: dict, is_eligible: Callable[[int, dict], bool]) -> list[int]:
        """Return up to CANDIDATE_COUNT drivers."""
        search_count = CANDIDATE_COUNT
        while True:
            nearest = self._tree.nearest(project_point(trip), search_count)
            eligible = [driver for driver in nearest if is_eligible(driver, self._positions[driver])]
            if len(eligible) >= CANDIDATE_COUNT or search_count >= len(self._positions):
                return eligible[:CANDIDATE_COUNT]
            search_count *= 4


class PositionWatch:
    """Keeps a PositionIndex current on a thread of its own."""

    def __init__(self, gateways: Gateways, prefix: str, drivers: range) -> None:
        self._drivers_by_channel = {f"__watch__:{prefix}/{driver}/position".encode(): driver for driver in drivers}
        self._condition = threading.Condition()
        self._index: PositionIndex | None = None
        self._error: Exception | None = None
        messages = gateways.watch_names(f"{prefix}/*/position")
        threading.Thread(target=self._apply_messages, args=[messages], daemon=True).start()

    def find_nearest(self, trip: dict, is_eligible: Callable[[int, dict], bool]) -> list[int]:
        """Wait for the first snapshot, and search the index."""
        with self._condition:
            self._condition.wait_for(lambda: self._index or self._error)
            if self._error:
                raise self._error
            return self._index.find_nearest(trip, is_eligible)

    def _apply_messages(self, messages: Iterator[tuple[bytes, bytes]]) -> None:
        try:
            for channel, payload in messages:
                with self._condition:
                    if payload == b"snapshot":  # It omits deleted names, so it replaces the index once it is complete.
                        index = PositionIndex()
                    elif payload == b"synced":
                        self._index = index
                        self._condition.notify()
                    elif (driver := self._drivers_by_channel.get(channel)) is not None:
                        change, *_, value = payload.split(b" ", 2)
                        index.set_position(driver, json.loads(value or "null") if change == b"set" else None)
        except Exception as error:
            with self._condition:
                self._error = error
                self._condition.notify()


class Ownership:
    """Makes this process the only writer of a range of drivers, even if its predecessor still runs."""

    def __init__(self, gateways: Gateways, heartbeat_gateways: Gateways, prefix: str) -> None:
        self._gateways = gateways
        self._heartbeat_gateways = heartbeat_gateways
        self._prefix = prefix
        self._epoch = self._intent_timestamp = 0
        self._intent_name = ""
        self._previous_intent_names: list[str] = []

    def wait_for_vacancy(self) -> None:
        """Return once the owner's heartbeat has expired. This decides only when to take over, and may be wrong."""
        while self._gateways.run_repeatable_command("EXISTS", f"{self._prefix}/heartbeat/{self._read_epoch()}"):
            time.sleep(HEARTBEAT_INTERVAL_SECONDS)

    def take_over(self) -> dict:
        """Begin an epoch, and return the last intent of the latest earlier one. A predecessor may still execute it."""
        self._epoch = self._intent_timestamp = advance_timestamp(self._read_epoch())
        self._store_heartbeat()
        threading.Thread(target=self._repeat_heartbeat, daemon=True).start()
        # Of two processes that choose the same epoch, at least one finds this name of the other.
        self._intent_name = f"{self._prefix}/intent/{self._epoch}/{uuid.uuid4()}"
        self._gateways.store_version(self._intent_name, self._epoch, "")
        self._gateways.store_version(f"{self._prefix}/epoch", self._epoch, str(self._epoch))
        names = [name for name in self._gateways.scan_names(f"{self._prefix}/intent/*") if name != self._intent_name]
        names.sort(key=parse_epoch, reverse=True)
        if names and parse_epoch(names[0]) >= self._epoch:
            raise ReplacedError(f"{names[0]} is not older than epoch {self._epoch}")
        self._previous_intent_names = names
        values = (self._gateways.run_repeatable_command("GET", name) for name in names)
        return json.loads(next(filter(None, values), "{}"))

    def commit_intent(self, intent: dict) -> None:
        """Return only if every successor will find intent, or a later one of this process."""
        self.store_intent(intent)
        self.check_epoch()
        if self._previous_intent_names:
            self._gateways.run_repeatable_command("DEL", *self._previous_intent_names)
            self._previous_intent_names = []

    def store_intent(self, intent: dict) -> None:
        self._intent_timestamp = advance_timestamp(self._intent_timestamp)
        self._gateways.store_version(self._intent_name, self._intent_timestamp, json.dumps(intent))

    def check_epoch(self) -> None:
        if (epoch := self._read_epoch()) != self._epoch:
            raise ReplacedError(f"epoch {epoch} has followed epoch {self._epoch}")

    def _read_epoch(self) -> int:
        return int(self._gateways.run_repeatable_command("GET", f"{self._prefix}/epoch") or 0)

    def _store_heartbeat(self) -> None:
        name = f"{self._prefix}/heartbeat/{self._epoch}"
        self._heartbeat_gateways.run_repeatable_command("SET", name, "", "EX", str(HEARTBEAT_TTL_SECONDS))

    def _repeat_heartbeat(self) -> None:
        while True:
            time.sleep(HEARTBEAT_INTERVAL_SECONDS)
            try:
                self._store_heartbeat()
            except redis.RedisError as error:
                print(f"heartbeat failed: {error}", file=sys.stderr)


def parse_epoch(intent_name: str) -> int:
    return int(intent_name.split("/")[-2])


class Dispatcher:
    """Owns the assignments of a range of the drivers with one home city."""

    def __init__(self, urls: list[str], city: str, drivers: range, is_standby: bool) -> None:
        self._gateways = Gateways(urls)
        self._prefix = f"driver/{{{city}}}"  # The hash tag keeps each MGET within one group.
        self._drivers = drivers
        self._positions = PositionWatch(Gateways(urls), self._prefix, drivers)
        self._ownership = Ownership(self._gateways, Gateways(urls), f"{self._prefix}/{drivers.start}")
        if is_standby:
            self._ownership.wait_for_vacancy()
        intent = self._ownership.take_over()
        # This process is now their only writer, so it reads the assignments once.
        self._assignments = self._read_records(drivers, "assignment")
        self._finish_previous_intent(intent)

    def assign_trip(self, trip: dict) -> int | None:
        """Return the driver of trip, or None if no driver is free."""
        for driver, assignment in self._assignments.items():
            if assignment["trip"] == trip["trip"]:  # The trip was delivered twice.
                return driver
        positions = self._read_free_candidates(trip)
        if not positions:
            self._ownership.check_epoch()  # A successor may have assigned the trip.
            return None
        driver = min(positions, key=lambda driver: math.dist(project_point(positions[driver]), project_point(trip)))
        timestamp = advance_timestamp(self._assignments.get(driver, {}).get("timestamp", 0))
        sequence = positions[driver]["completed_sequence"] + 1
        assignment = {"trip": trip["trip"], "sequence": sequence, "timestamp": timestamp}
        self._store_assignment(driver, assignment)
        return driver

    def _read_free_candidates(self, trip: dict) -> dict[int, dict]:
        """Return the current positions of some of the nearest drivers that are still free."""
        rejected: set[int] = set()

        def is_eligible(driver: int, position: dict) -> bool:
            return driver not in rejected and self._is_free(driver, position)

        while candidates := self._positions.find_nearest(trip, is_eligible):
            positions = self._read_records(candidates, "position")
            if free := {driver: position for driver, position in positions.items() if self._is_free(driver, position)}:
                return free
            rejected.update(candidates)
        return {}

    def _finish_previous_intent(self, intent: dict) -> None:
        """Store the assignment that a predecessor may have sent, which could otherwise appear at any time."""
        driver, assignment = intent.get("driver"), intent.get("assignment")
        if driver in self._drivers and self._assignments.get(driver, {}).get("timestamp", 0) < assignment["timestamp"]:
            # The original timestamp may have expired. The app ignores a repeated sequence.
            self._store_assignment(driver, {**assignment, "timestamp": advance_timestamp(assignment["timestamp"])})
        else:
            self._ownership.commit_intent({})

    def _store_assignment(self, driver: int, assignment: dict) -> None:
        self._ownership.commit_intent({"driver": driver, "assignment": assignment})
        name = f"{self._prefix}/{driver}/assignment"
        self._gateways.store_version(name, assignment["timestamp"], json.dumps(assignment))
        self._assignments[driver] = assignment
        self._ownership.store_intent({})  # Otherwise a successor would restore the assignment after a deletion.

    def _is_free(self, driver: int, position: dict) -> bool:
        assigned_sequence = self._assignments.get(driver, {}).get("sequence", 0)
        is_recent = time.time() - position["reported_at"] < MAX_POSITION_AGE_SECONDS
        return is_recent and position["completed_sequence"] >= assigned_sequence

    def _read_records(self, drivers: Sequence[int], suffix: str) -> dict[int, dict]:
        names = [f"{self._prefix}/{driver}/{suffix}" for driver in drivers]
        values = []
        for start in range(0, len(names), MAX_MGET_LENGTH):
            values += self._gateways.run_repeatable_command("MGET", *names[start : start + MAX_MGET_LENGTH])
        return {driver: json.loads(value) for driver, value in zip(drivers, values) if value}


def advance_timestamp(previous: int) -> int:
    """Return Unix microseconds above previous, even if the clock steps back."""
    return max(time.time_ns() // 1000, previous + 1)


def project_point(location: dict) -> tuple[float, float]:
    """Return Mercator coordinates, whose distances within a city are proportional to the real ones."""
    return math.radians(location["longitude"]), math.asinh(math.tan(math.radians(location["latitude"])))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gateways", default="redis://127.0.0.1:7379", help="comma-separated gateway URLs")
    parser.add_argument("--city", default="helsinki", help="home city of the drivers")
    parser.add_argument("--first-driver", type=int, default=0)
    parser.add_argument("--driver-count", type=int, default=20)
    parser.add_argument("--standby", action="store_true", help="take over only when the owner's heartbeat has expired")
    options = parser.parse_args()

    drivers = range(options.first_driver, options.first_driver + options.driver_count)
    dispatcher = Dispatcher(options.gateways.split(","), options.city, drivers, options.standby)
    for line in filter(str.strip, sys.stdin):
        trip = json.loads(line)
        print(json.dumps({"trip": trip["trip"], "driver": dispatcher.assign_trip(trip)}), flush=True)


if __name__ == "__main__":
    try:
        main()
    except ReplacedError as replacement:
        sys.exit(f"another dispatcher has taken over: {replacement}")
