# Assumptions read against their sources

Each row is something that the code relies on, and the text that was opened to check it. "Quoted" means that the
standard itself was not available, and its wording was read in other public documents or code.

## Ratis 3.3.1

From the source archives of `ratis-server`, `ratis-server-api` and `ratis-common` 3.3.1: the named classes or methods, not
the whole library.

| Assumption | Source | Result |
|---|---|---|
| An entry counts as flushed only after `force` | `SegmentedRaftLogWorker`, `BufferedWriteChannel`, `RaftServerConfigKeys` | Holds. Unsafe and asynchronous flush are off by default. |
| The state machine's `flush` precedes each segment sync, and its failure stops the log | `SegmentedRaftLogWorker` | Holds while `statemachine.data.sync` is true, the default |
| Rolling a segment cannot acknowledge unsynced entries | The same | Holds. Closing swallows errors, but the worker syncs before any task that is not a write. |
| A failed write or sync stops the log | The same, and `RaftLogBase.appendImpl` | Holds. A failed truncation is only logged; the next write then fails its precondition. **Reading a stopped log's last index throws, which could cancel the submitter's retry timer; fixed** without a test. |
| A truncation survives a power loss | `TruncateLog`, `SegmentedRaftLogInputStream` | It is not synced, but the file's new name holds its end, and loading skips what follows. |
| A vote and term are durable when sent | `AtomicFileOutputStream`, `FileUtils` | They are not: the file is synced and its rename is not. A [returning voter](returning-voter.md) relies on neither, and the directory is synced before an entry is acknowledged. |
| A refused write was not appended | `RaftServerImpl.appendTransaction`, `PendingRequests` | One refusal comes after the append, and only once the leader has stopped. `Sequencer` treats every failure as an unknown outcome. |
| A pause of 60 s closes the server by default | `RaftServerConfigKeys` | Holds, and is overridden |
| Installing a snapshot discards a log that conflicts with it | `SnapshotInstallationHandler.checkAndInstallSnapshot`, `SegmentedRaftLog.onSnapshotInstalled`, `LogAppender.getPrevious` | **It compares indexes, not terms. A deposed leader kept uncommitted entries and later replicated them as committed; [fixed](raft-library.md#found-by-reading-the-source).** |
| An installed snapshot is complete | `SnapshotManager` | Holds: chunks are checked for order and MD5, then renamed into place. Nothing is synced, so `SnapshotStore` does it. |
| A successful probe counts toward a commit | `RaftServerImpl.appendEntriesAsync` | **A request without entries has no match index, so a new leader could stay unready for good; [fixed](raft-library.md#found-by-reading-the-source).** |
| A ready leader has applied every entry of earlier terms | `LeaderStateImpl.isReady`, `checkReady`, `RaftLogBase.updateCommitIndex` | Holds. Duplicate detection and the claim table start from it. |
| No read relies on a lease or read index | `LeaderStateImpl.hasLease`, `RaftServerConfigKeys` | Holds. The lease is off by default, and reads use barrier entries. |
| A leader that steps down fails every pending write | `LeaderStateImpl.stop`, `stepDown` | Holds, so every claim's grant completes |
| A leader without a majority steps down | `checkLeadership`, `EventProcessor` | Only while it has no events and is adding no voter. `Leadership` stops submissions by itself. |
| One change of voters at a time, and an added voter catches up first | `setConfigurationAsync`, `checkStaging`, `checkProgress` | Holds, to within 1,000 entries. Only a silent voter times out. Leadership cannot be transferred during a change. |
| A leader that is removed stops | `checkAndUpdateConfiguration` | Holds: it closes its server |
| A purge deletes nothing after the snapshot | `RaftLogBase.purge`, `SegmentedRaftLogCache.purge` | Holds: whole closed segments through the index, whatever the followers lack. Automatic snapshots are off by default. |
| Size limits refuse and do not block | `RaftLogBase.appendImpl`, `PendingRequests.tryAcquire` | Holds. An entry above the appender's buffer limit would depose the leader; `EntryFormat` refuses it first. |
| A retry cache that expires at once is harmless | `RetryCacheImpl`, `replyPendingRequest` | Holds. A missing entry is created again, and no call id is reused. |
| A vote is decided on every entry that the voter acknowledges | `RaftServerImpl.appendEntriesAsync`, `requestVote`, `VoteContext.decideVote` | **An append's term is checked under the server's lock and its entries are written outside it, so a voter could acknowledge an entry and elect a candidate without it; [fixed](raft-library.md#found-by-reading-the-source).** |
| Every election sends a request that the vote gate can refuse | `LeaderElection.submitRequestAndWaitResult`, `waitForResults`, `RaftConfigurationImpl.isSingleMode` | **A sole voter elects itself, also from an old disk after the cluster has grown; [fixed if another node reaches it](returning-voter.md#what-the-first-design-missed).** So does the old voter during a change from one voter to two, which is not remedied. |
| A refusal by the gate is no vote, and raises no term | `LeaderElection.waitForResults`, `askForVotes`, `FollowerState` | Holds. An exception counts as no reply, and a failed pre-vote returns the candidate to a follower in the same term. |
| A recovered voter stands only above `minTerm` | `LeaderElection.askForVotes`, `ServerState.initElection` | Holds. A pre-vote carries the current term, and a refusal with a higher one is adopted. A transfer skips the pre-vote, but its target has already accepted the leader's term. |
| A reply without a last entry counts as a vote | `LeaderElection.nonEmptyLog` | Holds, through a branch for older Ratis versions. Check it on an upgrade. |
| A voter grants one vote per term, and only to a log at least as complete | `VoteContext`, `RaftServerImpl.requestVote`, `changeToLeader` | Holds. A candidate raises its term outside the server's lock, but granting a vote ends its candidacy under that lock. |
| A voter may vote for any current voter | `VoteContext.checkConf` | Only for one in its own configuration. An old disk refuses a voter that was added later, which can delay an election but is safe. |
| A candidate counts a vote for at most the longest election timeout | `LeaderElection.waitForResults` | **Not across a pause: the deadline is set after the requests are submitted, so with five voters one could lose its vote and recover meanwhile; fixed** by `VoteDeadline`, which starts at the first request. The loss was not reproduced, and only the deadline has a test. |
| A follower does not stand while it appends | `FollowerState.roleChangeChecking` | Holds, until the append is synced |
| A joint configuration binds until it is committed | `LeaderStateImpl.StartupLogEntry` | **A new leader's first entry keeps only the new voters, so two disjoint majorities could commit; [fixed](raft-library.md#found-by-reading-the-source).** |
| Every voter of a joint configuration can vote | `RaftServerImpl.start`, `requestVote`, `containsInBothConfs` | **An added voter, and a restarted one that is in only one half, refuses until a leader reaches it.** Growing from one voter to three could leave no leader for good; steps of one voter remove that. It remains for the step from two voters to one, if the removed voter restarts and the leader steps down before the joint entry commits. Neither was reproduced. |
| A follower acknowledges only synced entries | `SegmentedRaftLogWorker.WriteLogTasks`, `TruncateLog` | **Not between a truncation and the next sync: a write at or below the old flush index completes at once if another is queued behind it; fixed** by capping the reply's match index at the flush index. `RaftInboxTest` reproduced the early acknowledgement. |
| A follower's configuration is the last one in its log | `ServerState.updateConfiguration` | A resent batch drops later configurations although their entries stay. That needs a request from a closed connection to overtake its successor during a change of voters. [Reproduced and fixed](bugs/RC7-RC35-RC36-unconfirmed-fixes.md). |
| A leader commits only synced entries of its own term | `LeaderStateImpl.updateCommit`, `RaftLogBase.updateCommitIndex` | Holds. A reply to a request without entries raises no match index. |
| A repeated commit notice or a heartbeat commits no unmatched entry | `checkInconsistentAppendEntries`, `effectiveCommitIndex` | Holds: the commit index is capped at the previous entry, which must match |

## RocksDB 11.8.1

| Text | Release |
|---|---|
| *Headers*: the comments on the named options and methods in `include/rocksdb` of conda-forge's `rocksdb` | 11.8.1 |
| *Java*: the source archive of `rocksdbjni` | 11.8.1 |
| `checkpoint_impl.cc` | Commit `0346647f` of `facebook/rocksdb` |
| `error_handler.cc`, `stringappend2.cc` | Older commits, `941c2c2e` and `0820632f` |
| *Excerpts* of later copies of `error_handler.cc` and `db_impl_write.cc` | Unknown |

The `.cc` files of 11.8.1 itself were not opened. Rows marked *tried* were run once against the library in use.

| Assumption | Source | Result |
|---|---|---|
| Without a WAL, both column families recover to one entry | Headers: `atomic_flush`, `DB::Flush`; excerpt of `SelectColumnFamiliesForAtomicFlush` | Holds if a manual flush names both, which it does. Tried with a truncated manifest. |
| A flush covers every write before it, and closing drops the rest | Headers: `DB::Flush`, `allow_write_stall`, `avoid_flush_during_shutdown` | Holds |
| A full disk fails writes and loses no flushed one | Headers: `paranoid_checks`, `max_bgerror_resume_count`; `error_handler.cc`; excerpts | Holds; tried. Writes and flushes failed, reads stayed right, and the store reopened at its last flush once there was space. Opening needs space too. |
| Resuming by itself skips no write | The same | Holds; tried. Within 12 s of freeing space it had resumed with every accepted write. A replica is reopened after any reported failure anyway. |
| Damage is reported as corruption | Headers: `paranoid_checks`, `verify_checksums`, `verify_sst_unique_id_in_manifest` | Tried on tables, manifest and `CURRENT`. **A missing manifest is an I/O error, so the store was never copied; fixed.** |
| `verifyChecksum` checks a copied store | Headers: `DB::VerifyChecksum` | It covers table blocks. Opening checks the manifest, and the tables' sizes and ids. |
| Errors quote no patient data | Headers: `allow_data_in_errors` | Holds by default |
| A checkpoint is consistent and durable | `checkpoint_impl.cc` | Holds. It links tables, or copies them across file systems, copies the manifest, renames a staging directory and syncs it. |
| A read sees one sequence number, so the ring can complement it | Headers: `ReadOptions::snapshot`, `GetLatestSequenceNumber` | Holds: a read or iterator has an implicit snapshot. That only a write raises the number is not stated; `StoreTest` reads beside drains and flushes. |
| An iterator's bounds hold in both directions, and an error ends it | Headers: `iterate_lower_bound`, `Valid`, `status` | Holds without a prefix extractor |
| The append operator concatenates in order, in linear time | `stringappend2.cc` | Holds. It has no partial merge, so operands are joined only when a compaction reaches the oldest. The empty delimiter is later than that text; `StoreTest` covers it. |
| The write buffer budget is a limit | Headers: `write_buffer_manager`, `ShouldFlush` | A soft one. It flushes the next database that is written, and stalls none. |
| Files, indexes and filters stay in memory | Headers: `max_open_files`, `cache_index_and_filter_blocks` | Holds: one descriptor per file of every store |
| Compaction starts only on sorted runs and size | Headers: `max_read_amp`, `periodic_compaction_seconds` | Universal compaction also rewrites a store whose files are 30 days old. Kept. |
| The compaction threads are those that we start | Headers: `SetBackgroundThreads`, `IncBackgroundThreadsIfNeeded`, `max_background_jobs` | Holds while the pool is as large as any store needs. How jobs divide into flushes and compactions is not stated. |
| `bytes_per_sync` and `allow_fallocate` do not affect durability | Headers | Holds |
| Closing is safe once no call runs | Java: `RocksDB.close`; headers: `NewIterator`, `canceled` | Holds. It frees the family handles, no iterator outlives a call, and a manual compaction is cancelled first. |
| Starting needs no disk space | Java: `NativeLibraryLoader` | **It extracts 17 MB at each start, and the node exited on a full disk; [fixed](storage-engine.md#starting-on-a-full-disk).** |

The code uses no `DeleteRange`, explicit snapshot or file ingestion.

## JWS

From the English text of the RFCs, as the translation project `tex2e/rfc-translater` holds it at commit `010b2134` beside its
Japanese. It was not compared with the RFC Editor's files, and errata were not read. Debian's `doc-rfc` packages were not available.

| RFC | File | Sections read |
|---|---|---|
| 7515 | `data/7000/rfc7515-trans.json` | 4 to 7, without the end of 4.1.9 and most of 4.1.10 |
| 7517 | `data/7000/rfc7517-trans.json` | 4 to 4.6, and 5 to 7 without the opening paragraph of 5 |
| 7797 | `html/rfc7797.html` | 3, and 5 to 8 |
| 8037 | `data/8000/rfc8037-trans.json` | 1 to 4 |

| Assumption | Source | Result |
|---|---|---|
| A flattened JWS needs only `protected`, `payload` and `signature` | 7515 §7.2.2 | Holds |
| A verifier refuses an unknown `crit` | 7515 §4.1.11 | The Java verifier did. **The web tablet did not; fixed.** |
| Either JSON parser may read the header | 7515 §4 | Holds: both keep the last of repeated names, which is allowed |
| The platform's base64 decoders suffice | 7515 §5.2 | A deviation, kept: the Java verifier accepts padding, and the browser also whitespace. The header is signed as text, so only a signature's spelling can vary. |
| The signing input is the encoded header, a period and the raw payload; `b64` is protected and critical | 7797 §3, §6 | Holds. The `jose` library verifies a package against the published keys. |
| `b64` may be any value that converts to false | 7797 §3 | **It is a JSON boolean, and the Java verifier also took a string or a number; fixed.** |
| The signed bytes are the payload string after unescaping, in UTF-8 | 7797 §5.3 | Holds |
| An unencoded payload may hold any text | 7797 §5.3 | **It excludes unassigned code points, and `jose` refused a package with one in a member's name; fixed** by writing them as JSON escapes. |
| Keys are `OKP` with `crv` and `x` and no `d`; a thumbprint covers `crv`, `kty` and `x` in that order | 8037 §2 | Holds |
| A `kid` suffices to choose a key | 8037 §4; 7517 §4.5, §5 | **The curve must be checked and unusable keys ignored. Neither verifier checked it, and the Java one threw at a key without `kid`; fixed.** Nodes publish no such keys. |
| The key set may also state `generation` | 7517 §5 | Holds: readers must ignore unknown members |

## FHIR R4 and Bulk Data

Opened:

- FHIR 4.0.1's `valuesets.xml`, `profiles-resources.xml` and `profiles-types.xml`, from `hapi-fhir-validation-resources-r4` 9.0.0: the definitions
  of the status, intent and link codes of the 11 resources that are read, their modifier flags, and the elements named below.
- `HL7/bulk-data`: `input/pagecontent/export.md` at `0077a46` (the kick-off request as far as `_type`, and the complete status and file sections),
  and `BulkDataManifest.fsh` at `9f0bfac`.

FHIR's narrative pages (REST, JSON format) were not opened. The importer makes no HTTP request to a FHIR server, so polling and retries do not apply.

| Assumption | Source | Result |
|---|---|---|
| Each status means what its mapping says | The code systems | A `stopped` procedure was partly performed. It is negated all the same, so that an aborted reconciliation closes no care gap. The others hold. An order `entered-in-error` may have been partly taken; its fills are separate facts and stay. |
| Every modifier element is read | `isModifier` | Holds, except that `Patient.active` is ignored, and so is a death without any date. `unconfirmed`, `provisional` and `differential` problems count as present. |
| HAPI refuses an unknown status | `clinicalStatus`, `verificationStatus` | **Not in a CodeableConcept, where it was read as active; now quarantined.** |
| A merge appears as `replaced-by` | `link-type` | **The survivor's `replaces` states it too, and was ignored; fixed.** |
| `versionId` orders versions | `Meta.versionId` | It only changes with each version. A numeric one is the last resort, and **is no longer compared across resources.** |
| A date as a period's end includes that day | `Period.end` | Holds |
| An order without `boundsPeriod` ends with its `validityPeriod` | `dispenseRequest.validityPeriod` | A deviation, kept: that is the window for dispensing. Use after it rests on the fills. |
| An export without `error` files is complete through `transactionTime` | The manifest | **The current guide calls them `outcome`, so a partial export set a watermark; fixed.** It is complete only for the resources that the request matched; documented. |
| `deleted` holds transaction bundles of `DELETE` requests | The same | Holds |
| A deletion is final | The same | **It describes the state at `transactionTime`, and a recreated resource stayed retracted; fixed.** |
| References are relative | `export.md` | **They may be absolute, and such a Medication reference was quarantined; fixed.** |
| `output` is present | Both | Required by `export.md`, optional in the newer model. A manifest without it is refused. |

## HL7 v2.5.1 and MLLP

Opened:

- The HTML edition of v2.5.1 in `HL7/v2-base` (`HL7-DB-Delivery/Versions/all/html/v251/std251`): §2.9.2 to §2.10.4, §3.3.20 to §3.3.23, §3.3.60,
  §4.14.5.1 to §4.14.5.12, §7.4.1.1 to §7.4.1.9, §7.4.2.5 and §7.4.2.7 to §7.4.2.15.
- Tables 0004, 0008, 0103, 0119, 0123, 0155, 0206, 0323, 0357 and 0438 in `hl7.terminology` 7.0.1, which has their current values, not those of v2.5.1.
- HAPI 2.6.0's v2.5.1 segments.

The sections on the other ADT events, merges included, and the field definitions of MSH, PID, PV1 and OBR-22 were not opened. Of the MLLP
specification (release 2) only the preface was available; framing rests on HAPI's implementation.

| Assumption | Source | Result |
|---|---|---|
| The positions and types of the fields that are read | HAPI's segments | Hold. **SPM-24 and NTE-3 repeat, and hemolysis in a later repetition was missed; fixed.** |
| PID-29 states a death | The same | **PID-30 may state it without a date, and was ignored; fixed.** |
| `AR` means resend, `AE` an error in the content; MSA-2 echoes MSH-10 | §2.9.2.2 | Holds |
| The cause fits in MSA-3 | HAPI's `MSA` and `ERR` | **MSA-3 has 80 characters and the cause belongs in ERR; fixed.** |
| MSH-15 and MSH-16 can be ignored | §2.9.3, table 0155 | **A sender in enhanced mode got `AA` where it expects `CA` or nothing; fixed.** `CA` releases the sender from resending, so a quarantined message gets it and an unsaved one `CE`. |
| Any message type and MSH-11 is accepted | §2.9.2.1 | The receiver decides what is acceptable. Other types are counted. Four of the 18 sample files are marked as training, so those are loaded, now with a warning. |
| Each segment is whole | §2.10.2 | **ADD continues a segment, and was ignored; fixed.** Fragments of a message are not joined. |
| A file has at least one message | §2.10.3.1 | **A batch may be empty, and failed the import; fixed.** BTS-1 is now checked too. |
| A repeated list only adds | §2.10.4 | A deviation, kept: in snapshot mode, which sites agree on, an omitted item is deleted. The segment of nulls that deletes a list is quarantined. |
| OBX-11 values | §7.4.2.11, table 0085 | Hold |
| Every OBX has a status | §7.4.2.5 | **One that continues a result should have none, and was quarantined; fixed.** Repeats that have their own status are not replaced as a unit. |
| OBR-25 `X` concerns one PID-3 | §7.4.1.3, table 0123 | **The filler's number alone identifies the order; [fixed](feeds.md#revisions).** |
| RXD-12 names its unit | §4.14.5.12 | **It is in the dispensed units, and without a unit the days' supply was lost; fixed.** |
| Only IAM-17 `E` changes an allergy | Table 0438 | **`I` is inactive, and stayed active; fixed.** |
| A23 can be ignored | §3.3.23 | Holds: it purges old data, and errors use the cancel events. |
| No MLLP commit block is sent | The preface of release 2 | Release 2 adds one for version 3 content; it is not implemented. |
| A truncated frame is never delivered | HAPI's `MllpDecoderState` | Holds. A byte between frames also closes the connection, after every complete frame was answered. |

## CDS Hooks 2.0

From the source of the published release, `docs/2.0/index.md` in `HL7/cds-hooks-hl7-site` at commit `66d70e7f`, read from its start
into "Hook Maturity Model"; and that repository's `patient-view` 1.1 (`docs/hooks/patient-view/STU1`, commit `2f51bcba`), read in full.

| Assumption | Section | Result |
|---|---|---|
| Discovery needs `hook`, `description` and `id` | Discovery | Holds. Preconditions belong in `usageRequirements`; added. |
| A call has `hook`, `hookInstance` and `context`, with `userId` and `patientId`; other fields can be ignored | Calling a CDS Service; `patient-view` | Holds |
| `patientId` is a member id | `patient-view` | **It is the client's FHIR `Patient.id`.** A deviation, kept, and now stated in discovery and in the docs. |
| A summary has under 140 characters, `detail` is Markdown, `suggestions` need `selectionBehavior` and no `actions` | Card Attributes; Suggestion | Holds |
| A `uuid` must be in UUID format | Card Attributes | It need only be a unique string |
| 412 means that the service lacks the data; other 4xx and 5xx are allowed, with any body | CDS Service Response | Holds |
| Replies may hold empty values | Use of JSON | They may not, except `cards`. Cards have none. Repeated feedback gets empty `results`; kept, because no reply to feedback is specified. |
| Feedback may be repeated, and needs a card's `uuid` | Feedback | Holds |
| `acceptedSuggestions` can be ignored | Feedback | Clients must send it. It is not checked, because a card has one suggestion. |
| An override reason is its `code` | Coding; OverrideReason | **A code has meaning only with its `system`, which was dropped; fixed.** |
| Clients authenticate with a signed JWT; browsers need CORS | Security and Safety | Deviations, documented and kept |
