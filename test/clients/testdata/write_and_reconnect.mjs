// Implements writeAndReconnect of resend_test.go for the Node.js libraries.
// Arguments: library, mode, isPipeline, isDocumented, address, name.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Batch, ClusterBatch, GlideClient, GlideClusterClient, Logger } from "@valkey/valkey-glide";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const VALUE = "older";
const RETRY_INTERVAL_MS = 20;

const [library, mode, pipelineFlag, documentedFlag, address, name] = process.argv.slice(2);
const [isCluster, isPipeline, isDocumented] = [mode === "cluster", pipelineFlag === "true", documentedFlag === "true"];
const socket = { host: address.split(":")[0], port: Number(address.split(":")[1]) };
const ignoreError = () => {};

const connectors = {
  async ioredis() {
    const settings = isCluster ? { retryDelayOnFailover: 0 } : { autoResendUnfulfilledCommands: false };
    const options = isDocumented ? { ...settings, enableOfflineQueue: false, commandTimeout: 3000 } : {};
    const client = isCluster ? new Cluster([socket], options) : new Redis({ ...socket, ...options });
    await once(client.on("error", ignoreError), "ready");
    return { client, sendPipeline: () => client.pipeline().set(name, VALUE).exec() };
  },
  async "node-redis"() {
    const defaults = { disableOfflineQueue: isDocumented };
    const client = isCluster ? createCluster({ rootNodes: [{ socket }], defaults }) : createClient({ socket, ...defaults });
    await client.on("error", ignoreError).connect();
    return { client, sendPipeline: () => client.multi().set(name, VALUE).execAsPipeline() };
  },
  async glide() {
    Logger.init("off");
    const [Client, Pipeline] = isCluster ? [GlideClusterClient, ClusterBatch] : [GlideClient, Batch];
    const client = await Client.createClient({ addresses: [socket], requestTimeout: 5000 });
    return { client, sendPipeline: () => client.exec(new Pipeline(false).set(name, VALUE), true) };
  },
};

const { client, sendPipeline } = await connectors[library]();
await (isPipeline ? sendPipeline() : client.set(name, VALUE)).catch(ignoreError);
while (!(await client.get(name).catch(ignoreError))) await sleep(RETRY_INTERVAL_MS);
process.exit();
