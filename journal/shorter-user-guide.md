# A shorter user guide

**Problem.** The guide had 16,400 words without its page on performance, against a limit of 12,000 with it. An earlier pass that tightened each sentence had removed only 1,200.
Procedures, flag tables that repeated `--help`, and corner cases stood in the same paragraphs, and four pages defined *group* and *member* again.

| Option | Result |
|---|---|
| Tighten the sentences further | Not tried again. The earlier pass had already produced sentences that a newcomer could not read. |
| Keep only the common path of each page | 9,100 words. That was too few: the failover recipe, the exact exceptions of the guarantees, the rules for users and the reasons of spares had left the guide, and users need those. |
| **Keep the common path, and whatever affects safety. Put the details of a command into its `--help`, and corner cases into docs/internals.** | About 10,400 words. |

Most of the reduction is text that moved: docs/internals and the examples gained about 4,100 words, and `--help` 1,300.
To find facts that were lost, a script listed each old sentence of which under 27% of the word triples remained anywhere in the docs or in `--help`.
Of about 120 such sentences, 14 held a limit or advice that was missing, and are back.

## What following the guide found

A model followed the guide on real processes in a network namespace: `dev`, TLS with users, watches, expiry, a spare, quotas, backups, resizing, a rebuild, and the upgrade from 0.4.0 and back.

| Finding | Change |
|---|---|
| The deployment steps started 20 nodes per host, and `init` listed one of each. That forms one group, and leaves 95 nodes empty. | The command lists all ports. |
| No step created the gateway's password file. | One does. |
| The guide said that no reason for which a spare waits stops `replace`. That command also needs a quorum, capacity and distinct zones. | Corrected |
| `import --prefix 'driver/*'` copied nothing with exit code 0, and `--verify` then found no difference. `scan`, `watch`, `restore` and `export` were as silent. | They say that `*` is literal. A name may contain one, so it is no error. |
| The guide piped a backup through `gzip`, and `restore` refused the result for its magic number. | The error gives the command that decompresses it. |
| A command without a certificate reported "different TLS settings or runs release 0.1.0". | It says that the node may require TLS. |
