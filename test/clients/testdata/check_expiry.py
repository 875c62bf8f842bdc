"""Checks the expiry commands with redis-py. The argument is the URL of a gateway."""

import datetime
import sys
import time

import redis

FUTURE_SECONDS = 4_102_444_800

for protocol in (2, 3):
    client = redis.Redis.from_url(sys.argv[1], protocol=protocol)
    pipeline = client.pipeline(transaction=False)
    pipeline.set("a", "1", ex=datetime.timedelta(hours=1)).ttl("a").setex("a", 7200, "2").ttl("a")
    pipeline.psetex("a", 9_000_000, "3").pttl("a").set("a", "4", exat=FUTURE_SECONDS).expiretime("a")
    pipeline.set("a", "5").ttl("a").set("a", "6", pxat=1).get("a")
    one_hour, two_hours, milliseconds, *exact = pipeline.execute()[1::2]
    assert 3500 < one_hour <= 3600 and 7100 < two_hours <= 7200, (one_hour, two_hours)
    assert 8_900_000 < milliseconds <= 9_000_000, milliseconds
    assert exact == [FUTURE_SECONDS, -1, None], exact

    timestamp = time.time_ns() // 1000
    assert client.execute_command("QUOREG.SETAT", "b", timestamp, "7", "PX", 3_600_000) == 1
    assert client.execute_command("QUOREG.GETAT", "b") == [timestamp, b"7"]
    assert client.pexpiretime("b") == timestamp // 1000 + 3_600_000
    try:
        client.expire("b", 5)
    except redis.ResponseError as error:
        assert "SET name value EX seconds" in str(error), error
    else:
        raise AssertionError("EXPIRE was accepted")

print("redis-py passed")
