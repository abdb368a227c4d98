# FB4, FB5: The archive's status claimed a time that it could not restore

**Who found it.** A model developer, with a seeded simulation of the archive's writers. FB5 was a model tester's lead.

**How it showed.** In 5 of 60 seeds no node warned, and a restore to the claimed time failed. Each had a change of writer after an audit had found damage, or two writers at once.
FB5: after an upgrade, the archive relied for up to 6 hours on a checkpoint that 0.4.0 had uploaded without checking its blocks.

**Cause.** The finding was in the writer's memory until its next segment, and then only in that segment's head, which a second writer's segment could supersede.
A writer also kept a restorable time that it had derived from a head which was no longer the archive's.

**Fix.** The audit logs the damage, and a writer that did not know of it cannot overwrite that. Every node then disregards all earlier checkpoints and claims.
The restorable time is one function of the head and the logged damage. A head marks checked checkpoints, and a new one follows an unchecked one at once.

**Cost.** Two fields in `ArchiveProgress` and two in the head. The first start after the upgrade uploads a full checkpoint.

**Test.** `ArchiveSimulationTest`: three nodes' tasks in a seeded order, under altered, missing and late objects, stalled stores, unmounted volumes, paused, cut-off and restarted writers,
truncations and expiry. It runs in memory, on a directory and on SeaweedFS. Damage is exempt until an audit has read the object. It compares entries and files; `ArchiveSweepTest` compares answers.
