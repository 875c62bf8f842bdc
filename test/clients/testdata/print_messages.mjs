// Implements receiveMessages of subscriptions_test.go for the Node.js libraries. Arguments: library, protocol, address.

import { Redis } from "ioredis";
import { createClient } from "redis";

const PATTERNS = ["__watch__:driver/*", "__keyspace@0__:driver/*"];
const CHANNELS = ["__watch__", "__watch__:rider/1"];

const [library, protocol, address] = process.argv.slice(2);
const url = `redis://${address}`;
const printMessage = (pattern, channel, payload) => console.log([pattern, channel, payload].join("|"));
const ignoreError = () => {};

if (library === "ioredis") {
  const client = new Redis(url, { protocol: Number(protocol) }).on("error", ignoreError);
  await client.config("SET", "notify-keyspace-events", "KEA");
  client.on("pmessage", printMessage).on("message", (channel, payload) => printMessage("", channel, payload));
  await client.psubscribe(...PATTERNS);
  await client.subscribe(...CHANNELS);
} else {
  const client = createClient({ url, RESP: Number(protocol) }).on("error", ignoreError);
  await client.connect();
  await client.configSet("notify-keyspace-events", "KEA");
  for (const pattern of PATTERNS) {
    await client.pSubscribe(pattern, (payload, channel) => printMessage(pattern, channel, payload));
  }
  await client.subscribe(CHANNELS, (payload, channel) => printMessage("", channel, payload));
}
