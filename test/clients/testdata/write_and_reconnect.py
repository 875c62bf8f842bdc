"""Implement writeAndReconnect of resend_test.go for redis-py.

Arguments: library, mode, is_pipeline, is_documented, address, name.
"""

import contextlib
import sys

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

_, mode, is_pipeline, is_documented, address, name = sys.argv[1:]
host, port = address.split(":")
options = {"retry": Retry(NoBackoff(), 0)} if is_documented == "true" else {}
client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(host, int(port), **options)
with contextlib.suppress(redis.ConnectionError):
    if is_pipeline == "true":
        client.pipeline(transaction=False).set(name, "older").execute()
    else:
        client.set(name, "older")
client.get(name)
