// Checks the expiry commands with ioredis and node-redis. The argument is the URL of a gateway.
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient } from "redis";

const url = process.argv[2];
const FUTURE_SECONDS = 4_102_444_800;

function assertTTL(actual, expected) {
  assert(actual > expected * 0.9 && actual <= expected, `TTL is ${actual}, expected about ${expected}`);
}

const ioredis = new Redis(url);
await ioredis.set("c", "1", "EX", 3600);
assertTTL(await ioredis.ttl("c"), 3600);
await ioredis.psetex("c", 9_000_000, "2");
assertTTL(await ioredis.pttl("c"), 9_000_000);
const timestamp = Date.now() * 1000;
assert.equal(await ioredis.call("QUOREG.SETAT", "d", timestamp, "3", "PX", 3_600_000), 1);
assert.deepEqual(await ioredis.call("QUOREG.GETAT", "d"), [timestamp, "3"]);
assert.equal(await ioredis.call("QUOREG.GETAT", "absent"), null);
await assert.rejects(ioredis.persist("c"), /PERSIST is not supported/);
ioredis.disconnect();
console.log("ioredis passed");

const nodeRedis = await createClient({ url }).connect();
await nodeRedis.setEx("e", 3600, "1");
assertTTL(await nodeRedis.ttl("e"), 3600);
await nodeRedis.set("e", "2", { expiration: { type: "EXAT", value: FUTURE_SECONDS } });
assert.equal(await nodeRedis.pExpireTime("e"), FUTURE_SECONDS * 1000);
await nodeRedis.set("e", "3", { PXAT: 1 });
assert.equal(await nodeRedis.get("e"), null);
assert.deepEqual(await nodeRedis.sendCommand(["QUOREG.GETAT", "d"]), [timestamp, "3"]);
await assert.rejects(nodeRedis.set("e", "4", { KEEPTTL: true }), /KEEPTTL is not supported/);
nodeRedis.destroy();
console.log("node-redis passed");
