# Replica trust as one pure function

## Problem

Eleven predicates in `replica_trust.cpp` read the cluster state directly and called each other. Their combinations could be tested only through whole
clusters, and no file showed which facts the decision depends on.

## Decision

`collect_trust_evidence` reduces a group to five values, and each replica to nine. `decide_trust` reads nothing else. Its test checks the promises
for all 48 group inputs with every one and every pair of the 2,160 replica inputs: 224 million cases in about 3 s.

Booleans that exclude each other became enums of three values (witness, damage, hardware change), and the contradiction by nodes became one value for the
group. With one boolean for each predicate there would be about 9,000 replica inputs, and over 2 billion cases.

## Options

| Option | Outcome |
|---|---|
| A record for one replica, with a summary of its mirrors | Rejected without a build: computing the summary is most of the decision. |
| Evidence that is stored in the group | Rejected without a build: every registration and confirmation would have to invalidate it. Each query collects it again. |
| The sources of an automatic salvage in the same function | Not done. They depend on epoch histories, which cannot be enumerated. They share `decide_missing_proof`. |

## Check that the behavior is unchanged

The simulator is deterministic, so `--coverage` prints equal counts for equal behavior. The builds before and after this change, and after the splits of
`Replica`, `damaged_blocks.cpp`, `export_registry.cpp` and `manager.cpp`, printed the same counts for 1,200 seeds, and for 600 with `--destroy-data`.
So did those around the later splits of `epoch_planner.cpp` and `group_reconciler.cpp`, for 1,000 and 600 seeds.

Groups of three replicas have only directed cases.

## Preconditions

A documented precondition is asserted if the function can evaluate it cheaply. `describe_wait` documented one that its caller does not establish, because
the health of a group is stored and its wait cause is computed. An assertion would have stopped the manager, so the comment was corrected.
