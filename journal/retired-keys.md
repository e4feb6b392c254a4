# A retired key stays retired for the task name

After `keyset retire`, both `task start` and `restore --continue-backup` accepted the old keyset file. In a model's test, the retired key alone then
decrypted a later write. `keyset add` also permitted the key again, and a copy's round undid a retirement in the copy.
The retirement was a flag in one incarnation's `keys`, which nothing else read. See also [the first report](bug-child-permits-command-key.md).

## Options

| Option | For | Against |
|---|---|---|
| A create-only object `TASK/retired-keys/ID` | The set only grows, and a replaced `keys` cannot undo it. | Retirements of 0.6.0 are only in `keys`, and its nodes read only that, so all of the other option is needed as well. It adds a format, a policy statement, and a directory beside the incarnations that scripts list. |
| **The union of the flags in all `keys` of the name** | No new object, format or permission. What 0.6.0 retired counts without a migration. | One listing and one read for each incarnation, twice for each command. |

`backup delete` keeps `keys`, so the union does not shrink. A new record also takes over the retired keys of the others. A retirement therefore
survives the removal of an old incarnation with an S3 tool, and reaches a copy that holds only the newest one.
`keyset retire` writes the flag to every record, so writers go on reading one object, and the cost for 1,000 nodes is unchanged.

## Details

- **A start concurrent with a retirement.** Each writes its own record and then reads all. One of them sees the other: the start is refused, or its record gets the flag.
  `RetiredKeyTest` forces both orders.
- **A damaged record refuses a new key,** because it may have retired any. The message says how to go on. A copy only warns and keeps its record, since no restore reads it.
- **Keys are compared by ID.** A check value is bound to its incarnation, and a false match has a probability of 2^-32 and costs one rotation.
- **The continued restore now compares its primary key with the servers'** before it reserves anything. With an outdated file it used to exit 0 and leave a child that never published.
  The coordinator's own comparison with the nodes was not enough, because the command's file at the same path can differ. The request carries a check value.
- **An incarnation that 0.6.0 started with a retired key keeps running.** Stalling it at the upgrade would trade a running backup for a key that it has already used.
  The next `keyset add` retires the key there.

## What remains

Whoever can replace or delete every `keys` of a task can undo a retirement. A separate object would resist only the replacement. The sample
policies give that right to coordinators alone, which hold the keyset anyway. Storage that a copy never reaches knows nothing of the retirement.
