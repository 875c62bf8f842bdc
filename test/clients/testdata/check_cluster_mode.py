"""Check the cluster mode of redis-py. Argument: address."""

import sys
import time
import unittest

import redis

check = unittest.TestCase()
names = [f"python/{index}".encode() for index in range(50)]

for protocol in (2, 3):
    client = redis.RedisCluster.from_url(f"redis://{sys.argv[1]}", protocol=protocol)
    pipeline = client.pipeline()
    for name in names:
        pipeline.set(name, name)
    pipeline.execute()
    check.assertEqual(client.mget_nonatomic(names), names)
    check.assertEqual(client.execute_command("QUOREG.SETAT", names[0], time.time_ns() // 1000, "1"), 1)
    check.assertCountEqual(client.scan_iter("python/*"), names)
    check.assertEqual(client.delete(*names), len(names))
print("redis-py passed")
