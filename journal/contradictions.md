# Contradictions between the documents of 0.3.0

A model that listed the product's promises found 15 pairs of statements that disagreed. Where code could keep the stronger
one, it now does. The other texts were corrected.

| Stronger statement | Result | Why |
|---|---|---|
| 1. P1 to P5 depend on no clock or timeout. | Text | A timestamp can only be checked against clocks. A restart cannot tell a silent peer from a dead one without a timeout ([F93](f93-undecidable-case.md)). |
| 2. A failure never causes a wrong answer. | Code and text | F93 closed the cases that have evidence. The rest is indistinguishable from a plain restart, and is a known issue. |
| 3. Every operation finishes while three replicas are reachable. | Text | A recovering replica must not vote, or P5 would not hold. The package comment now says "serve". |
| 4. `UNAVAILABLE` means no quorum. | Code and text | A long pipeline no longer times out (F113). A delayed write must be refused, or it could replace a newer one (F77), and clients already treat `UNAVAILABLE` as not applied. |
| 5. A pause leaves p99 under 20 ms. | Text | The promise stays, and now names its miss, F139. Meeting it takes speed work. |
| 6. `QUOREG.CREATE` is always `OK`. | Text | It meant that the reply does not say whether the name existed. A delayed Create could undo a newer `DEL`, so it must be refused. |
| 7. Only a timestamped write is safe to resend. | Text | A repeated Create is safe unless the name is deleted meanwhile. The README now says that a timestamped write is always safe. |
| 8. `import` never replaces a written or deleted name. | Code and text | A Delete in a full group is now stored (F91). Keeping the empty value of a Create would lose the imported record of every driver who is registered during a migration. |
| 9. A node refuses new names at 100% usage. | Text | Usage is now defined by the limits of Storage. Live records may fill 40.5% of the disk limit, which the guide rounds to 40%. |
| 10. `ErrExpired` applies before the last reclamation. | Text | The code was already the more permissive one. |
| 11. Deletes keep working in a full group. | Code and text | A Delete of an absent name may exceed the limits (F91). A DeleteAt of one is a new record that an ingest can send without bound, and a refusal loses nothing. |
| 12. `/readyz` is 200 while a node serves. | Text | A node that cannot commit, or that nobody can connect to, must not count as ready in a rolling restart. |
| 13. Users have the same rights as in Valkey. | Code and text | Selectors and patterns now match (F123). Turning `default` on, or accepting `nopass` without a certificate, would open a gateway whose file does not mention them. |
| 14. The role `node` may not change membership. | Text | Commands refuse it. But nodes hold the cluster secret and the data, and the protocol does not tolerate malicious members. |
| 15. Reads ask three replicas. | Text | The number depends on the size of the cluster, and affects no result. Only the protocol page gives it now. |
