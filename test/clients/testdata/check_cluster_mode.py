"""Check the cluster mode of redis-py. Argument: address."""

import sys
import time
import unittest

import redis

check = unittest.TestCase()
names = [f"python/{index}".encode() for index in range(50)]

# Releases before 5 have only RESP2.
for options in ({"protocol": 2}, {"protocol": 3}) if redis.VERSION[0] >= 5 else ({},):
    client = redis.RedisCluster.from_url(f"redis://{sys.argv[1]}", **options)
    pipeline = client.pipeline()
    for name in names:
        pipeline.set(name, name)
    pipeline.execute()
    check.assertEqual(client.mget_nonatomic(names), names)
    check.assertEqual(client.execute_command("QUOREG.SETAT", names[0], time.time_ns() // 1000, "1"), 1)
    check.assertCountEqual(client.scan_iter("python/*"), names)
    check.assertEqual(client.delete(*names), len(names))
print("redis-py passed")
