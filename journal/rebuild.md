# Rebuild: a lost group continues under a new cluster ID

## Problem

`group recover` revived a group under its old identity. Coordinators, paused commands, other groups and old disks still held registers
that depended on the lost disks, above all sweeps whose marks were gone. The nodes then had to reconcile two histories from spare bits of
tags: logical times, forks, retaining and speculative targets, and contested sweeps. Each fix (F79, F80, F142, F183, F192, F198) left
another failing schedule. F216 brought deleted names back in a group that had lost nothing.

Every request already names its cluster (R14). A new cluster ID fences all of those holders at once.

## Options

| Option | Result |
|---|---|
| Another special case for F216 | Not tried. Five expected failures of F80 and F216 were open, each in the code of an earlier fix. |
| Seal, merge all records into a file, set the directories aside, and load the file into an empty successor | The first design, not built. Every record would cross the administrator's machine ten times while all groups pause, each node would need twice its disk space, and for a time the records of healthy groups would be in no live directory. |
| Seal, and let intact groups **adopt the successor in place** | Chosen. An intact group sees a power failure and nothing else, so R15 to R18 already prove that it loses nothing. Only lost groups are merged, after the others have resumed. |

Measured on one shared 32-core virtual machine with other jobs running, one run each:

| Cluster | Pause of intact groups | Command |
|---|---|---|
| 200 nodes, 2 million records, 1 of 40 groups lost | 1.9 s at a running client | 2.2 s |
| 20 nodes, 200,000 records, 1 of 4 lost, 6 cores | 0.28 s at a running client | 0.73 s |
| 10 nodes, 2 million records, 1 of 2 lost, 6 cores | 1.6 s until the adoption, of which 1.25 s are the replay | 6.3 s |

The first row is `go test ./test/admin -run - -bench Rebuild -benchtime 1x -rebuild.groups 40 -rebuild.records 2000000`. The pause follows the
records per node, at about 1.3 s per million. A member that is silent, and does not refuse connections, adds the grace period of R17.

## Decisions

**A seal closes and reopens the node.** Sealing a running node needs a check at each place where a store is acknowledged, a mirror answers or a
background task merges a reply. One missed place is a wrong answer: without the restart, an exchange that began before the seal brought
a sweep into the successor (the mutation `seal-keeps-tasks`). The restart costs the replay, which is most of the pause. The first
version kept the closed node to answer status requests, and so held two tables. It now keeps only the status, and the peak of a node with a
million records was 250 MB against 224 MB before the seal.

**An interrupted run is never resumed.** A resumption needs agreement on one manifest and one set of merged disks, which is Paxos
with irrevocable accepts. The next run instead forms another successor of the latest cluster, and carries along the nodes that are still in
a predecessor. Only its author ever merges in a cluster. A ballot at each sealed node keeps two concurrent runs from dividing the groups.
The cost is a second pause.

**An absent member joins if the successor covers its directory, and otherwise stays sealed.** Registers cannot be removed from segments,
so it cannot join with its disk. The first version then erased that disk once three others served. But such a disk has seen a history
that the successor has not, and nothing proves that the successor has all its writes. Setting the files aside would let the member rejoin at
once, but needs twice the space, and a second process to salvage them. A sealed node already answers `salvage`. The refusal is durable, because
the successor's next sweep would otherwise cover the directory before the operator has looked. The cost is one failed member until then.

**The ancestry is a field of the first founder's value.** A flag in the manifest's header would have made 0.4.0 refuse the successor, which ends
rollbacks and its clients for good. It now reads the field as part of a host name, and a test runs its nodes and client in a successor.

**Removing a group is explicit.** The first version removed any named group that had no answering node. With a list of all groups without a
quorum, five stopped nodes would then have lost their shards, so it needs `--removed-groups`.

## What failed

- A repetition right after a kill read the directory of a node that had written the new manifest but not yet its registers. It took the
  remaining nodes for uncovered, and refused. Such a node now refuses exchanges. The test that kills the command at every frame found it.
- The first check of space applied the soft limits to wiped members too, which a recovery may exceed. 6 of 1,500 seeds refused, four of them
  because an assignment read a slice element after deleting it.
- Seed 43001010 left a group with three trusted disks stuck: one had adopted, and another had since learned of an added group, and so was not
  covered. A run now merges such a directory if the group needs that disk, all lost groups are merged again, and no shard has moved.
- In seed 43023667, a command read the directory from a sealed seed, and the five seeds that it compared were sealed too. It now asks all seeds then.
- Of two concurrent runs, the outranked one failed, where both used to succeed. It now waits for the other.
- Removing an abandoned group and forming it again from the same five untouched nodes gave the removed ID. Such a group is now kept.

## What remains

- A group that no answering node knows keeps serving its old clients until it meets the successor (F80), and so do three old disks (F132).
  The old code merged that group's writes by tag, mostly. Now the operator salvages and restores them, and `restore` only lists a name for which
  the successor has another value. A disk from before the move can have supplied an older one.
- If a node adopts the successor and is then unreachable during `--abort`, later commands follow it to that dead cluster when it returns.
  Another `group recover`, or deleting that node's data directory, ends that.
- An absent member that is not covered no longer counts as a trusted disk, so its group tolerates one lost disk fewer until the operator deletes it.
- `salvage` cannot read a directory without metadata.

## Two runs at once on empty nodes

No seal protects an empty node. Two simultaneous runs therefore divided the members of a lost group between their successors, and both failed. No later run
could use the nodes of both. One member now joins before the others, and so decides: the first that has a seal, or else the first empty one, as in R20.

| Option | Two runs on real processes, on overloaded cores |
|---|---|
| All members join concurrently | 13 of 96 processes failed, with five empty members. |
| The higher ballot takes over an empty node | No better while the joins were concurrent |
| The first member joins alone if all are empty, because "a seal decides otherwise" | That was wrong: the outranked run took the three empty members, and the other the two disks. Both failed in 3 of 24 trials, and the one repetition that was read refused the nodes as not empty. |
| A sealed member decides if there is one | Chosen. With the change below, both runs succeeded in 120 of 120 trials, 30 each with wiped members, substitutes, only a retired disk, and an intact group. |

A node that is reopening for the other run's seal answers a probe, but refuses a read of its directory, and so counted as silent. In 4 of 16 trials one run then failed with a
wrong diagnosis, such as "has 0 trusted disks" of an intact group. A failed plan is now repeated while any probed node is reopening, and so is the search for the other run.

A run that a higher ballot supersedes after its load still waits for its whole timeout before it notices that the other has finished.

## A member of a left-behind group stayed unsealed

One schedule of `TestF80CycleOfOneBranchErasesNoValueOfTheOther` left a member serving two minutes after its four peers had sealed themselves. Each node had to meet the successor
itself, by gossip with one random node per minute, and sealed nodes answer that gossip as usual. Three unlucky members thus kept a quorum in the predecessor although their peers knew better.

A node that knows of a successor now says so in its reply to a heartbeat, and its group is sealed within one heartbeat interval of 4 s. The reply to gossip is unchanged, because
`group recover` and `salvage` read the directory of a sealed node with the same request.

## A group in an abandoned successor

Simulator seed 9100191, one of 400 new ones, left a client without a quorum for good. Of several concurrent runs, one had reached a single adopter. `group add` found that
successor, which is the latest cluster, and founded a group in it, because it needed a quorum only afterward. The next run did not see that adopter and formed another successor.
The new group served, so it told a client of the predecessor that the cluster was rebuilt. The client followed it into a cluster that no other node knew. No answer was wrong.

`group add` now waits for a serving quorum of the first shard's owner before it joins a founder to a successor. Every later run meets that quorum, and so lists that cluster as a
predecessor. Refusing while any node is sealed would not do: an excluded node stays sealed in a healthy cluster. The seed and the 2,999 around it then passed.

An independent tester, a model, killed `group recover` on real processes 15 times, and then ran `group add`. No data was lost, and the new check refused in 4 runs. In 7, the
nodes were only sealed, so the group was founded in the predecessor, and the next run missed it. That remains: such a group has no shards, and `group add` refuses its nodes until they are erased.

## A successor that has forgotten a group

Seed 12019582 was the only failure among 20,000 new ones before release 0.5.0. One node adopted a successor, a second interrupted run sealed it, and it then lost the segment with its directory. All five disks of the founders
were gone too. The third run continued that successor, which knew only the founders, and reported success. The added group had four trusted disks, and stayed sealed. **Its names read as absent**, although they could have been salvaged.

A run already merged the directory of a predecessor's disk whose group had no quorum. It skipped a group that the successor did not list. My first test passed without a fix, because a node that is not sealed registers its own group again.

**My first fix lost writes.** It merged the directory of any unknown group with shards. An independent tester, a model, let a successor that had never known a group serve its shards, and lose three disks. The next run gave those shards
back to the group: of 80 names, 29 were gone and 17 had old values. A run now merges such a directory only if a member of that group has adopted the successor, which shows that the successor once knew it.

## An operator who erased too early

Seed 14015131 lost an acknowledged write. A group ran on five complete copies of its disks, an abort missed the adopters of a concurrent run, and the copies' directories then gained further registers. Before the last
`group recover`, the simulated operator erased every disk that the successor did not cover, which were all five. The command would have merged them. That operator now erases such disks only after the command has failed with them,
and the seed keeps every write. The product did not change.
