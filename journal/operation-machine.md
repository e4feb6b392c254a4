# One request and one state machine for restore and rollback

## Problem

A restore and a rollback follow one protocol: fence, stage, let the lowest group decide, and end alike in all groups. Each had its own copy, mixed
with its I/O and outside the simulation. Over a dozen bug notes concern those two drivers, and [one mistake](bug-resume-with-another-time.md) was
fixed three times. A standby's promotion, and [nodes that end a rollback](abandoned-rollback.md), would have been a third and a fourth copy.

## Design

`OperationRequest` is what a command asks for. A command fills what it left open from the stored request, if it names the same storage, or else from
the backup. It resumes only if the two records are then equal. A new component is thus compared without further code.

`OperationMachine` takes the intent, the recorded phase and the set of the groups' states, and returns the next action or the outcome.
`OperationRunner` is the loop around it. `RestoreOperation` and `RollbackOperation` implement the actions, and the drivers keep the checks and the staging.

| Choice | Rejected | Why |
|---|---|---|
| The stored records stay as they are, and map to common phases | One new document for both | Commands of 0.6.0 run during an upgrade, and would not see it. An unfinished operation needs no migration. |
| The machine remembers which actions its own process has run | A function of the stored state alone | A group lists fences and commits, but no aborts. Only "absent after my proposal" proves an abort, and listing aborts would not work on nodes of 0.6.0. |
| Reading the groups is an action | Reading them before every step | A rollback must stage and commit while an unrelated group has no leader. |
| The phases `STAGED` and `COMMITTING` | One phase | A staged rollback can be aborted until its prepare. A loaded restore cannot, because its child may be registered. A planned switchover passes through both. |

Staging is one action. A restore that moves files, or a rollback that compares before its fence, changes only that action.

## Simulation

The simulation runs the machine against the groups' production state machines, and switches between processes before any remote call. It models the
calls of each action, so it checks the decisions and not the adapters. It crashes two consecutive processes after every pair of call counts. It
also runs up to five at once while the metadata reverts. 100,000 seeds of each random scenario passed in 167 s on four cores; the test runs 5,000.

The first schedule never reached an abort that loses to a commit of a restore: that needs a lost update of the metadata and an abort within a few calls.
The test noticed, because it requires every outcome to occur. One process now does both.

Four planted bugs in the machine were each caught within 700 seeds.

## Costs, and a wrong guess

The review that proposed this expected to save 400 lines. The source grew instead, by 825 lines. The two drivers fell from 1,023 lines to 633, but they
had shared a protocol and almost no code: each action still has two implementations, and the machine, its interface and the loop come on top. About 250 of the new lines
are the two features that came with it.

A rollback reads its groups four more times, three of them in the read-only period, and an abort calls every group twice. The added time was not measured.

## Upgrade

Commands of 0.6.0 were killed, and left rollbacks in the phases `staging` and `committing`, and restores that had reserved their ranges. The new commands
resumed and aborted rollbacks on servers of 0.6.0. After the upgrade, commands or nodes finished and aborted both kinds. A command of 0.6.0 resumed a rollback that the new one had begun.

## Limits

- A group remembers 64 ends. If a restore's command is suspended between its proposal and its next read, and 64 other operations end meanwhile, it takes
  its commit for an abort. The earlier code had the same limit.
- A command whose record has vanished no longer proposes a commit, even if all groups have its fence. It asks for `--abort`.
