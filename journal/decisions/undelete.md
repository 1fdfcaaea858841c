# Rename and undelete

## Problem

From a script, `volume delete` asks nothing and was final at once. A restored copy could not take the name of the original either.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| State of a deleted volume | Its record, under a reserved name. Rebuilds and metadata recovery need no new rule. | A delayed deletion on the targets, which each recovery rule would have to know |
| End of a retention | The running time of leaders, stored 16 times per retention and at least every 10 minutes | A calendar date. One manager with a wrong clock would purge every retained volume. |
| The request | A command of its own | A field of the deletion. A manager of release 1.1.0 would ignore it and destroy the data. |
| Rename of an attached volume | Refused | Daemons save, resume and name their exports by the volume's name. |
| A resend after another command has used either name | The outcome is reported as unknown. | Executing it. A resent deletion would destroy the volume that has since been renamed to that name. |
| Default | No retention, so a deletion still frees space. | A cluster-wide default retention is not built. |
