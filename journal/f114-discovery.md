# F114: Discovery ignored reachable nodes

**Found by:** A model acting as an independent tester.

**Symptom:** A cluster at new addresses never served if no two members of a group had a common seed. A client did not
ask the running nodes of a removed group.

**Cause:** Announcements met only at a common seed. A refresh used only the seeds and other live groups.

**Fix:** Announcements carry the nodes' seeds, and a recovering member also calls the first five responsive ones of
their sorted union. When no seed answers, a client asks the unresponsive group and a removed one.

**Cost:** Up to five further calls per second from a member that lacks peers. Release 0.3.0 ignores the new field.

**Tests:** `simulation.TestF114*`.
