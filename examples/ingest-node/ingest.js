// Stores each position report on stdin (one JSON object per line), unless the driver has a later one.
// The time of the report is the version of the write, so reports may be repeated, resent or out of order.
// The driver's app gives each new report a later time. A report with is_offline deletes the position.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Redis } from "ioredis";

const MICROSECONDS_PER_SECOND = 1_000_000;
// These errors concern one report, such as a very late one, and must not stop the others.
const REPORT_ERROR_PREFIXES = /^(EXPIRED|ERR invalid argument)/;
const TRANSIENT_ERROR_CODES = /^(UNAVAILABLE|UNKNOWNOUTCOME|OVERLOADED)/;
const RETRY_DELAY_MS = 500;
const MAX_RETRY_COUNT = 60;

/** Returns false if the driver's position is from a later report. */
async function storeReport(client, report) {
  // The hash tag is the home city, also while the driver visits another city.
  const name = `driver/{${report.home_city}}/${report.driver}/position`;
  const timestamp = Math.round(report.reported_at * MICROSECONDS_PER_SECOND);
  // DEL would take its version from another clock, and could supersede the next report.
  if (report.is_offline) return (await client.call("QUOREG.DELAT", name, timestamp)) === 1;
  return (await client.call("QUOREG.SETAT", name, timestamp, JSON.stringify(report))) === 1;
}

/** Repeats storeReport after a transient error. After a lost connection, ioredis resends the command by itself. */
async function storeReportWithRetries(client, report) {
  for (let retryCount = 0; ; retryCount++) {
    try {
      return await storeReport(client, report);
    } catch (error) {
      if (retryCount === MAX_RETRY_COUNT || !TRANSIENT_ERROR_CODES.test(error.message)) throw error;
      console.error(`retrying: ${error.message}`);
      await sleep(RETRY_DELAY_MS);
    }
  }
}

const { values: options } = parseArgs({ options: { gateway: { type: "string", default: "redis://127.0.0.1:7379" } } });
const client = new Redis(options.gateway, { password: process.env.QUOREG_PASSWORD });
for await (const line of createInterface({ input: process.stdin })) {
  if (line.trim() === "") continue;
  try {
    console.log((await storeReportWithRetries(client, JSON.parse(line))) ? "stored" : "superseded");
  } catch (error) {
    if (!REPORT_ERROR_PREFIXES.test(error.message)) throw error;
    console.log(`dropped: ${error.message}`);
  }
}
client.disconnect();
