// Scans with node-redis 4, which holds the cursor in a float64. Argument: address.

import { createClient } from "redis4";

const client = await createClient({ url: `redis://${process.argv[2]}` }).connect();
const names = [];
for await (const name of client.scanIterator({ COUNT: 10 })) names.push(name);
console.log(`${names.length} names, ${new Set(names).size} distinct`);
await client.quit();
