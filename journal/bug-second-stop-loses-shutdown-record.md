# A second clean stop lost the shutdown record

**Found by** a model that read the shutdown path. A test confirmed it.

**How it showed.** One node was dead, and the other two were stopped cleanly. One of them was started and stopped again before the other ran.
It left no record, so the group then waited for the dead node or an override.

**Cause.** A start consumes the record, and only a replica that had rejoined wrote a new one. It cannot rejoin until some peer answers.

**Fix.** A replica that is still polling has neither voted nor acknowledged, so it writes the record that it started with.
One that is catching up still writes none. With a record, only an old or empty disk stays in that phase.

**Cost.** None.

**Test.** `DeadMemberTest.secondCleanRestartBeforeAnyAnswerRecovers`.
