// Assigns each trip on stdin (one JSON object per line) to the nearest free driver.
// A watch keeps the positions in an R-tree. That can lag, so the candidates are read again before one is assigned.
// The process that started last for a range of drivers is the only writer of their driver/{<city>}/<id>/assignment.
// An earlier one exits at its next trip. docs/modeling.md explains this under "Failing over a single writer".

import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Redis } from "ioredis";
import RBush from "rbush";
import findNearestItems from "rbush-knn";

const TIMEOUT_MS = 3000; // Above the gateway's --timeout.
const RETRY_DELAY_MS = 100;
const PING_INTERVAL_MS = 1000;
const HEARTBEAT_INTERVAL_MS = 1000;
const HEARTBEAT_TTL_MS = 5000;
const MAX_ATTEMPT_COUNT = 6;
const MAX_MGET_LENGTH = 5000;
const CANDIDATE_COUNT = 8;
const MAX_POSITION_AGE_SECONDS = 300;
const TRANSIENT_ERROR_CODES = /^(UNAVAILABLE|UNKNOWNOUTCOME|OVERLOADED)/;

/** Reports that another dispatcher has taken over the drivers. */
class ReplacedError extends Error {}

/** Sends commands to one gateway, and fails over to the next after an error. */
class Gateways {
  #urls;
  #client;

  constructor(urls) {
    this.#urls = [...urls];
  }

  /** Runs a command whose repeated or late execution is harmless, such as a read or a QUOREG.SETAT. */
  async runRepeatableCommand(...command) {
    for (let attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      this.#client ??= createClient(this.#urls[0].trim());
      try {
        return await this.#client.call(...command);
      } catch (error) {
        await this.#switchGateway(command[0], error);
      }
    }
    throw new Error(`${command[0]} failed in all ${MAX_ATTEMPT_COUNT} attempts`);
  }

  async storeVersion(name, timestamp, value) {
    // A failed attempt may still take effect, so every attempt has the same name, timestamp and value.
    if (!(await this.runRepeatableCommand("QUOREG.SETAT", name, timestamp, value))) {
      throw new ReplacedError(`${name} has a version above ${timestamp}`);
    }
  }

  async scanNames(pattern) {
    const names = [];
    for (let cursor, page; cursor !== "0"; names.push(...page)) {
      [cursor, page] = await this.runRepeatableCommand("SCAN", cursor ?? "0", "MATCH", pattern, "COUNT", 5000);
    }
    return names;
  }

  /** Calls handleMessage with each channel and payload. Each new connection begins with a snapshot. */
  async watchNames(pattern, handleMessage) {
    for (;;) {
      this.#client = createClient(this.#urls[0].trim());
      this.#client.on("pmessage", (_pattern, channel, payload) => handleMessage(channel, payload));
      try {
        await this.#client.psubscribe(`__watch__:${pattern}`);
        for (;;) {
          await sleep(PING_INTERVAL_MS);
          await this.#client.ping(); // Only this tells a paused gateway from one without changes.
        }
      } catch (error) {
        await this.#switchGateway("PSUBSCRIBE", error);
      }
    }
  }

  async #switchGateway(command, error) {
    if (error.name === "ReplyError" && !TRANSIENT_ERROR_CODES.test(error.message)) throw error;
    console.error(`${command} failed, switching gateway: ${error.message}`);
    this.#client.disconnect();
    this.#client = undefined;
    this.#urls.push(this.#urls.shift());
    await sleep(RETRY_DELAY_MS);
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

/** Holds the latest known position of each driver. */
class PositionIndex {
  #items = new Map();
  #tree = new RBush();

  setPosition(driver, position) {
    this.#tree.remove(this.#items.get(driver));
    this.#items.delete(driver);
    if (!position) return;
    const [x, y] = projectPoint(position);
    const item = { minX: x, minY: y, maxX: x, maxY: y, driver, position };
    this.#items.set(driver, item);
    this.#tree.insert(item);
  }

  /** Returns up to CANDIDATE_COUNT drivers. */
  findNearest(trip, isEligible) {
    const isEligibleItem = (item) => isEligible(item.driver, item.position);
    return findNearestItems(this.#tree, ...projectPoint(trip), CANDIDATE_COUNT, isEligibleItem).map(
      (item) => item.driver,
    );
  }
}

/** Keeps a PositionIndex current. */
class PositionWatch {
  #index;
  #firstSnapshot;

  constructor(gateways, prefix, drivers) {
    const driversByChannel = new Map(drivers.map((driver) => [`__watch__:${prefix}/${driver}/position`, driver]));
    let index;
    this.#firstSnapshot = new Promise((resolve) => {
      // An error that no other gateway would avoid is an unhandled rejection, which ends the process.
      gateways.watchNames(`${prefix}/*/position`, (channel, payload) => {
        if (payload === "snapshot") {
          index = new PositionIndex(); // It omits deleted names, so it replaces the index once it is complete.
        } else if (payload === "synced") {
          this.#index = index;
          resolve();
        } else if (driversByChannel.has(channel)) {
          const value = /^set \d+ (.+)/s.exec(payload)?.[1];
          index.setPosition(driversByChannel.get(channel), JSON.parse(value ?? "null"));
        }
      });
    });
  }

  /** Waits for the first snapshot, and searches the index. */
  async findNearest(trip, isEligible) {
    await this.#firstSnapshot;
    return this.#index.findNearest(trip, isEligible);
  }
}

/** Makes this process the only writer of a range of drivers, even if its predecessor still runs. */
class Ownership {
  #gateways;
  #heartbeatGateways;
  #prefix;
  #epoch;
  #intentName;
  #intentTimestamp;
  #previousIntentNames;

  constructor(gateways, heartbeatGateways, prefix) {
    this.#gateways = gateways;
    this.#heartbeatGateways = heartbeatGateways;
    this.#prefix = prefix;
  }

  /** Returns once the owner's heartbeat has expired. This decides only when to take over, and may be wrong. */
  async waitForVacancy() {
    for (;;) {
      const name = `${this.#prefix}/heartbeat/${await this.#readEpoch()}`;
      if (!(await this.#gateways.runRepeatableCommand("EXISTS", name))) return;
      await sleep(HEARTBEAT_INTERVAL_MS);
    }
  }

  /** Begins an epoch, and returns the last intent of the latest earlier one. A predecessor may still execute it. */
  async takeOver() {
    this.#epoch = this.#intentTimestamp = advanceTimestamp(await this.#readEpoch());
    await this.#storeHeartbeat();
    this.#repeatHeartbeat();
    // Of two processes that choose the same epoch, at least one finds this name of the other.
    this.#intentName = `${this.#prefix}/intent/${this.#epoch}/${randomUUID()}`;
    await this.#gateways.storeVersion(this.#intentName, this.#epoch, "");
    await this.#gateways.storeVersion(`${this.#prefix}/epoch`, this.#epoch, this.#epoch);
    const names = (await this.#gateways.scanNames(`${this.#prefix}/intent/*`))
      .filter((name) => name !== this.#intentName)
      .sort((left, right) => parseEpoch(right) - parseEpoch(left));
    if (names.length > 0 && parseEpoch(names[0]) >= this.#epoch) {
      throw new ReplacedError(`${names[0]} is not older than epoch ${this.#epoch}`);
    }
    this.#previousIntentNames = names;
    for (const name of names) {
      const value = await this.#gateways.runRepeatableCommand("GET", name);
      if (value) return JSON.parse(value);
    }
    return {};
  }

  /** Returns only if every successor will find intent, or a later one of this process. */
  async commitIntent(intent) {
    await this.storeIntent(intent);
    await this.checkEpoch();
    if (this.#previousIntentNames.length > 0) {
      await this.#gateways.runRepeatableCommand("DEL", ...this.#previousIntentNames.splice(0));
    }
  }

  async storeIntent(intent) {
    this.#intentTimestamp = advanceTimestamp(this.#intentTimestamp);
    await this.#gateways.storeVersion(this.#intentName, this.#intentTimestamp, JSON.stringify(intent));
  }

  async checkEpoch() {
    const epoch = await this.#readEpoch();
    if (epoch !== this.#epoch) throw new ReplacedError(`epoch ${epoch} has followed epoch ${this.#epoch}`);
  }

  async #readEpoch() {
    return Number(await this.#gateways.runRepeatableCommand("GET", `${this.#prefix}/epoch`));
  }

  #storeHeartbeat() {
    const name = `${this.#prefix}/heartbeat/${this.#epoch}`;
    return this.#heartbeatGateways.runRepeatableCommand("SET", name, "", "PX", HEARTBEAT_TTL_MS);
  }

  async #repeatHeartbeat() {
    for (;;) {
      await sleep(HEARTBEAT_INTERVAL_MS);
      await this.#storeHeartbeat().catch((error) => console.error(`heartbeat failed: ${error.message}`));
    }
  }
}

function parseEpoch(intentName) {
  return Number(intentName.split("/").at(-2));
}

/** Owns the assignments of a range of the drivers with one home city. */
class Dispatcher {
  #gateways;
  #prefix;
  #drivers;
  #positions;
  #assignments;
  #ownership;

  constructor(urls, city, drivers) {
    this.#gateways = new Gateways(urls);
    this.#prefix = `driver/{${city}}`; // The hash tag keeps each MGET within one group.
    this.#drivers = drivers;
    this.#positions = new PositionWatch(new Gateways(urls), this.#prefix, drivers);
    this.#ownership = new Ownership(this.#gateways, new Gateways(urls), `${this.#prefix}/${drivers[0]}`);
  }

  /** Also stores the assignment that a predecessor may have sent, which could otherwise appear at any time. */
  async takeOver(isStandby) {
    if (isStandby) await this.#ownership.waitForVacancy();
    const { driver, assignment } = await this.#ownership.takeOver();
    // This process is now their only writer, so it reads the assignments once.
    this.#assignments = new Map(await this.#readRecords(this.#drivers, "assignment"));
    if (this.#drivers.includes(driver) && (this.#assignments.get(driver)?.timestamp ?? 0) < assignment.timestamp) {
      // The original timestamp may have expired. The app ignores a repeated sequence.
      await this.#storeAssignment(driver, { ...assignment, timestamp: advanceTimestamp(assignment.timestamp) });
    } else {
      await this.#ownership.commitIntent({});
    }
  }

  /** Returns the driver of trip, or null if no driver is free. Calls must not overlap. */
  async assignTrip(trip) {
    for (const [driver, assignment] of this.#assignments) {
      if (assignment.trip === trip.trip) return driver; // The trip was delivered twice.
    }
    const candidates = await this.#readFreeCandidates(trip);
    candidates.sort(([, left], [, right]) => computeDistance(left, trip) - computeDistance(right, trip));
    if (candidates.length === 0) {
      await this.#ownership.checkEpoch(); // A successor may have assigned the trip.
      return null;
    }
    const [driver, position] = candidates[0];
    const timestamp = advanceTimestamp(this.#assignments.get(driver)?.timestamp);
    const assignment = { trip: trip.trip, sequence: position.completed_sequence + 1, timestamp };
    await this.#storeAssignment(driver, assignment);
    return driver;
  }

  /** Returns a [driver, current position] pair for some of the nearest drivers that are still free. */
  async #readFreeCandidates(trip) {
    const rejected = new Set();
    const isEligible = (driver, position) => !rejected.has(driver) && this.#isFree(driver, position);
    for (;;) {
      const candidates = await this.#positions.findNearest(trip, isEligible);
      const positions = await this.#readRecords(candidates, "position");
      const free = positions.filter(([driver, position]) => this.#isFree(driver, position));
      if (free.length > 0 || candidates.length === 0) return free;
      for (const driver of candidates) rejected.add(driver);
    }
  }

  async #storeAssignment(driver, assignment) {
    await this.#ownership.commitIntent({ driver, assignment });
    const name = `${this.#prefix}/${driver}/assignment`;
    await this.#gateways.storeVersion(name, assignment.timestamp, JSON.stringify(assignment));
    this.#assignments.set(driver, assignment);
    await this.#ownership.storeIntent({}); // Otherwise a successor would restore the assignment after a deletion.
  }

  #isFree(driver, position) {
    const assignedSequence = this.#assignments.get(driver)?.sequence ?? 0;
    const isRecent = Date.now() / 1000 - position.reported_at < MAX_POSITION_AGE_SECONDS;
    return isRecent && position.completed_sequence >= assignedSequence;
  }

  /** Returns a [driver, record] pair for each driver that has a record. */
  async #readRecords(drivers, suffix) {
    const names = drivers.map((driver) => `${this.#prefix}/${driver}/${suffix}`);
    const values = [];
    for (let start = 0; start < names.length; start += MAX_MGET_LENGTH) {
      const part = names.slice(start, start + MAX_MGET_LENGTH);
      values.push(...(await this.#gateways.runRepeatableCommand("MGET", ...part)));
    }
    return values.flatMap((value, index) => (value ? [[drivers[index], JSON.parse(value)]] : []));
  }
}

/** Returns Unix microseconds above previous, even within one millisecond or on a slower clock. */
function advanceTimestamp(previous = 0) {
  return Math.max(Date.now() * 1000, previous + 1);
}

/** Returns Mercator coordinates, whose distances within a city are proportional to the real ones. */
function projectPoint({ latitude, longitude }) {
  return [(longitude * Math.PI) / 180, Math.asinh(Math.tan((latitude * Math.PI) / 180))];
}

function computeDistance(position, trip) {
  const [from, to] = [projectPoint(position), projectPoint(trip)];
  return Math.hypot(from[0] - to[0], from[1] - to[1]);
}

const { values: options } = parseArgs({
  options: {
    gateways: { type: "string", default: "redis://127.0.0.1:7379" },
    city: { type: "string", default: "helsinki" },
    "first-driver": { type: "string", default: "0" },
    "driver-count": { type: "string", default: "20" },
    standby: { type: "boolean", default: false }, // Take over only when the owner's heartbeat has expired.
  },
});
const firstDriver = Number(options["first-driver"]);
const drivers = Array.from({ length: Number(options["driver-count"]) }, (_, index) => firstDriver + index);
try {
  const dispatcher = new Dispatcher(options.gateways.split(","), options.city, drivers);
  await dispatcher.takeOver(options.standby);
  for await (const line of createInterface({ input: process.stdin })) {
    if (line.trim() === "") continue;
    const trip = JSON.parse(line);
    console.log(JSON.stringify({ trip: trip.trip, driver: await dispatcher.assignTrip(trip) }));
  }
} catch (error) {
  console.error(error instanceof ReplacedError ? `another dispatcher has taken over: ${error.message}` : error);
  process.exitCode = 1;
}
process.stdout.write("", () => process.exit()); // The watch and the heartbeat never end.
