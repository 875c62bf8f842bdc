// Assigns each trip on stdin (one JSON object per line) to the nearest free driver.
// This process must be the only writer of driver/{<city>}/<id>/assignment for its range of drivers.
// It first writes each assignment to driver/{<city>}/<first id>/intent, from which a replacement finishes it.

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Redis } from "ioredis";

const TIMEOUT_MS = 3000; // Above the gateway's --timeout.
const RETRY_DELAY_MS = 100;
const MAX_ATTEMPT_COUNT = 6;
const MAX_POSITION_AGE_SECONDS = 300;
const TRANSIENT_ERROR_CODES = /^(UNAVAILABLE|UNKNOWNOUTCOME|OVERLOADED)/;

/** Sends commands to one gateway, and fails over to the next after an error. */
class Gateways {
  #urls;
  #client;

  constructor(urls) {
    this.#urls = urls;
  }

  /** Runs a read or a QUOREG.SETAT. */
  async runRepeatableCommand(...command) {
    for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      this.#client ??= createClient(this.#urls[0].trim());
      try {
        return await this.#client.call(...command);
      } catch (error) {
        if (error.name === "ReplyError" && !TRANSIENT_ERROR_CODES.test(error.message)) throw error;
        console.error(`${command[0]} failed, switching gateway: ${error.message}`);
        this.close();
        this.#urls.push(this.#urls.shift());
        await sleep(RETRY_DELAY_MS);
      }
    }
    throw new Error(`${command[0]} failed in all ${MAX_ATTEMPT_COUNT} attempts`);
  }

  close() {
    this.#client?.disconnect();
    this.#client = undefined;
  }
}

function createClient(url) {
  return new Redis(url, {
    password: process.env.QUOREG_PASSWORD,
    retryStrategy: null, // Each retry goes to the next gateway instead.
    connectTimeout: TIMEOUT_MS,
    commandTimeout: TIMEOUT_MS,
  }).on("error", (error) => console.error(`connection error: ${error.message}`));
}

/** Owns the assignments of a range of the drivers with one home city. */
class Dispatcher {
  #gateways;
  #prefix;
  #drivers;
  #assignments;
  #intentName;
  #intentTimestamp;

  constructor(gateways, city, drivers) {
    this.#gateways = gateways;
    this.#prefix = `driver/{${city}}`; // The hash tag keeps each MGET within one group.
    this.#drivers = drivers;
    this.#intentName = `${this.#prefix}/${drivers[0]}/intent`;
  }

  /** Stores the assignment that the previous dispatcher may have sent, which could otherwise appear at any time. */
  async recoverAssignments() {
    // This process is their only writer, so it reads the assignments once.
    this.#assignments = new Map(await this.#readRecords("assignment"));
    const [value] = await this.#gateways.runRepeatableCommand("MGET", this.#intentName);
    const { driver, assignment, timestamp } = JSON.parse(value ?? "{}");
    this.#intentTimestamp = timestamp;
    if (this.#drivers.includes(driver) && (this.#assignments.get(driver)?.timestamp ?? 0) < assignment.timestamp) {
      // The original timestamp may have expired. The app ignores a repeated sequence.
      await this.#storeAssignment(driver, { ...assignment, timestamp: advanceTimestamp(assignment.timestamp) });
    }
    await this.#storeIntent({}); // This supersedes an intent that is still in transit, whose assignment was never sent.
  }

  /** Returns the driver of trip, or null if no driver is free. Calls must not overlap. */
  async assignTrip(trip) {
    for (const [driver, assignment] of this.#assignments) {
      if (assignment.trip === trip.trip) return driver; // The trip was delivered twice.
    }
    const candidates = (await this.#readRecords("position"))
      .filter(([driver, position]) => this.#isFree(driver, position))
      .sort(([, left], [, right]) => computeDistance(left, trip) - computeDistance(right, trip));
    if (candidates.length === 0) return null;
    const [driver, position] = candidates[0];
    const timestamp = advanceTimestamp(this.#assignments.get(driver)?.timestamp);
    const assignment = { trip: trip.trip, sequence: position.completed_sequence + 1, timestamp };
    await this.#storeIntent({ driver, assignment });
    await this.#storeAssignment(driver, assignment);
    await this.#storeIntent({});
    return driver;
  }

  async #storeIntent(intent) {
    this.#intentTimestamp = advanceTimestamp(this.#intentTimestamp);
    await this.#storeRecord(this.#intentName, { ...intent, timestamp: this.#intentTimestamp });
  }

  async #storeAssignment(driver, assignment) {
    await this.#storeRecord(`${this.#prefix}/${driver}/assignment`, assignment);
    this.#assignments.set(driver, assignment);
  }

  async #storeRecord(name, record) {
    // A failed attempt may still take effect, so every attempt has the same name, timestamp and value.
    const { timestamp } = record;
    if (!(await this.#gateways.runRepeatableCommand("QUOREG.SETAT", name, timestamp, JSON.stringify(record)))) {
      throw new Error(`${name} has a version above ${timestamp}: it has another writer`);
    }
  }

  #isFree(driver, position) {
    const assignedSequence = this.#assignments.get(driver)?.sequence ?? 0;
    const isRecent = Date.now() / 1000 - position.reported_at < MAX_POSITION_AGE_SECONDS;
    return isRecent && position.completed_sequence >= assignedSequence;
  }

  /** Returns a [driver, record] pair for each driver that has a record. */
  async #readRecords(suffix) {
    const names = this.#drivers.map((driver) => `${this.#prefix}/${driver}/${suffix}`);
    const values = await this.#gateways.runRepeatableCommand("MGET", ...names);
    return values.flatMap((value, index) => (value ? [[this.#drivers[index], JSON.parse(value)]] : []));
  }
}

/** Returns Unix microseconds above previous, even within one millisecond or on a slower clock. */
function advanceTimestamp(previous = 0) {
  return Math.max(Date.now() * 1000, previous + 1);
}

/** Returns the equirectangular distance in degrees of latitude. */
function computeDistance(position, trip) {
  const scale = Math.cos((trip.latitude * Math.PI) / 180);
  return Math.hypot(position.latitude - trip.latitude, (position.longitude - trip.longitude) * scale);
}

const { values: options } = parseArgs({
  options: {
    gateways: { type: "string", default: "redis://127.0.0.1:7379" },
    city: { type: "string", default: "helsinki" },
    "first-driver": { type: "string", default: "0" },
    "driver-count": { type: "string", default: "20" },
  },
});
const firstDriver = Number(options["first-driver"]);
const drivers = Array.from({ length: Number(options["driver-count"]) }, (_, index) => firstDriver + index);
const gateways = new Gateways(options.gateways.split(","));
const dispatcher = new Dispatcher(gateways, options.city, drivers);
await dispatcher.recoverAssignments();
for await (const line of createInterface({ input: process.stdin })) {
  if (line.trim() === "") continue;
  const trip = JSON.parse(line);
  console.log(JSON.stringify({ trip: trip.trip, driver: await dispatcher.assignTrip(trip) }));
}
gateways.close();
