"""Implement receiveMessages of subscriptions_test.go for redis-py. Arguments: library, protocol, address."""

import contextlib
import sys

import redis

_, protocol, address = sys.argv[1:]
client = redis.Redis.from_url(f"redis://{address}", protocol=int(protocol), decode_responses=True)
if "K" not in client.config_get("notify-keyspace-events")["notify-keyspace-events"]:
    sys.exit("keyspace notifications are off")
client.config_set("notify-keyspace-events", "KEA")
subscription = client.pubsub(ignore_subscribe_messages=True)
subscription.psubscribe("__watch__:driver/*", "__keyspace@0__:driver/*")
subscription.subscribe("__watch__", "__watch__:rider/1")
while True:
    with contextlib.suppress(redis.ConnectionError):  # The next call connects and subscribes again.
        for message in subscription.listen():
            print(message["pattern"] or "", message["channel"], message["data"], sep="|", flush=True)
