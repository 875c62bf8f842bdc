# F128: ingest examples ended at one late report, and `dev` moved its gateway

**Found.** By a model acting as an independent tester. One `EXPIRED` ended the Python and Node.js ingest examples. A
rerun of `dev` put the gateway on its default port.

**Cause.** The examples handled no error reply, so a phone with a wrong clock ended them too. `dev.json` lacked the
gateway's address.

**Fix.** The examples print `dropped` for an expired or invalid timestamp and continue. `dev` stores the address at each
start.

**Cost.** None.

**Test.** `clients.TestF128IngestExamplesContinueAfterARefusedReport`, `cli.TestF128DevKeepsTheAddressOfItsGateway`.
