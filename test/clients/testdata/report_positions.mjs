// Reports ascending positions until stdin closes, as reportPositions in drivers_test.go does.
// Arguments: library, command, name, addresses.

import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { GlideClient, Logger } from "@valkey/valkey-glide";
import { Redis } from "ioredis";
import { createClient } from "redis";

const REPORT_INTERVAL_MS = 50;
const REPORT_TIMEOUT_MS = 1000;

const [library, command, name, ...addresses] = process.argv.slice(2);
const usesDefaults = command === "QUOREG.SETAT";
const ignoreError = () => {}; // The commands report their own errors.

const connectors = {
  async ioredis(host, port) {
    const options = usesDefaults ? {} : { autoResendUnfulfilledCommands: false, enableOfflineQueue: false };
    const client = new Redis(port, host, options).on("error", ignoreError);
    await once(client, "ready");
    return (words) => client.call(...words);
  },
  async "node-redis"(host, port) {
    const options = usesDefaults ? {} : { disableOfflineQueue: true };
    const client = await createClient({ socket: { host, port }, ...options }).on("error", ignoreError).connect();
    return (words) => client.sendCommand(words);
  },
  async glide(host, port) {
    Logger.init("off");
    const options = usesDefaults ? {} : { requestTimeout: REPORT_TIMEOUT_MS };
    const client = await GlideClient.createClient({ addresses: [{ host, port }], ...options });
    return (words) => client.customCommand(words);
  },
};

const senders = await Promise.all(
  addresses.map((address) => address.split(":")).map(([host, port]) => connectors[library](host, Number(port))),
);
const counts = { abandoned: 0, failed: 0, superseded: 0 };
process.stdin.resume().on("end", () => {
  console.log(JSON.stringify(counts));
  process.exit();
});

async function sendReport(send, position) {
  const timestamp = usesDefaults ? [String(Date.now() * 1000)] : [];
  if ((await send([command, name, ...timestamp, String(position)])) === 0) counts.superseded++;
  return true;
}

function recordFailure(error) {
  console.error(`${library}: ${error.message}`);
  counts.failed++;
  return false;
}

for (let position = 1; ; position++) {
  const report = sendReport(senders[counts.abandoned % senders.length], position).catch(recordFailure);
  if (!(await Promise.race([report, sleep(REPORT_TIMEOUT_MS, false)]))) counts.abandoned++;
  await sleep(REPORT_INTERVAL_MS);
}
