// Checks the cluster modes of ioredis, node-redis and Valkey GLIDE. Argument: address.

import assert from "node:assert/strict";
import { GlideClusterClient } from "@valkey/valkey-glide";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const url = new URL(`redis://${process.argv[2]}`);
const addresses = [{ host: url.hostname, port: Number(url.port) }];
const clients = {
  ioredis: new Cluster(addresses),
  "node-redis": await createCluster({ rootNodes: [{ url: url.href }] }).connect(),
  glide: await GlideClusterClient.createClient({ addresses, requestTimeout: 3000 }),
};

for (const [library, client] of Object.entries(clients)) {
  const names = Array.from({ length: 50 }, (_, index) => `${library}/${index}`);
  await Promise.all(names.map((name) => client.set(name, name)));
  assert.deepEqual(await Promise.all(names.map((name) => client.get(name))), names);
  assert.deepEqual(await clients.glide.mget([...names, "absent"]), [...names, null]);
  console.log(`${library} passed`);
}
clients.ioredis.disconnect();
clients["node-redis"].destroy();
clients.glide.close();
