# `keyset` commands acted on the removed incarnation

A model that tested the operator's tools removed a task, started it again and rotated the key during the new base snapshot. `keyset add`, `retire` and `list` exited 0
for the removed incarnation. The live one stalled, and its message advised the command that had just succeeded.

The commands selected an incarnation as a restore does, among those with a restorable time. An incarnation that has not ended is now a candidate too, so they ask for `--incarnation`.
Preferring the live one would have been wrong: `keyset list` would then hide that the removed backup needs the old key.
`IncarnationSelectorTest.commandOnKeysDoesNotOverlookAnIncarnationThatTakesItsBaseSnapshot` shows it.
