# Assumptions read against their sources

Each row is something that the code relies on, and the text that was opened to check it. "Quoted" means that the
standard itself was not available, and its wording was read in other public documents or code.

## Ratis 3.3.1

From the source archives of `ratis-server`, `ratis-server-api` and `ratis-common`.

| Assumption | Source | Result |
|---|---|---|
| An entry counts as flushed only after `force` | `SegmentedRaftLogWorker`, `BufferedWriteChannel`, `RaftServerConfigKeys` | Holds. Unsafe and asynchronous flush are off by default. |
| The state machine's `flush` precedes each segment sync, and its failure stops the log | `SegmentedRaftLogWorker` | Holds while `statemachine.data.sync` is true, the default |
| Rolling a segment cannot acknowledge unsynced entries | The same | Holds. Closing swallows errors, but the worker syncs before any task that is not a write. |
| A failed write or sync stops the log | The same | Holds. A failed truncation is only logged; the next write then fails its precondition. |
| A truncation survives a power loss | `TruncateLog`, `SegmentedRaftLogInputStream` | It is not synced, but the file's new name holds its end, and loading skips what follows. |
| A vote and term are durable when sent | `AtomicFileOutputStream`, `FileUtils` | They are not: the file is synced and its rename is not. A [returning voter](returning-voter.md) relies on neither, and the directory is synced before an entry is acknowledged. |
| A refused write was not appended | `RaftServerImpl.appendTransaction` | One refusal comes after the append. `Sequencer` treats every failure as an unknown outcome, so nothing depends on it. |
| A pause of 60 s closes the server by default | `RaftServerConfigKeys` | Holds, and is overridden |

## RocksDB 11.8.1

From the Javadoc in the source archive of `rocksdbjni`. The C++ source of this release was not available.

| Assumption | Source | Result |
|---|---|---|
| Without a WAL, both column families recover to one entry | `setAtomicFlush`, `RocksDB.flush` | Holds if a manual flush names both, which it does |
| A flush covers every write before it | `RocksDB.flush` | Holds |
| A checkpoint is consistent across column families | `db_filesnapshot.cc` of an older release, and the opening of a later one | Holds with `atomic_flush` |
| Closing drops unflushed writes | `setAvoidFlushDuringShutdown` | Holds |
| No write succeeds after a failed one | `setParanoidChecks`, `setMaxBgErrorResumeCount` | Holds for foreground writes. RocksDB resumes by itself after a retryable background error; that path was not read. |
| The hash memtable needs serial writes and a total-order seek | `setAllowConcurrentMemtableWrite`, `setTotalOrderSeek` | Both are set |
| Files stay open | `setMaxOpenFiles` | Holds: one descriptor per file of every store |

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

## FHIR R4

Code definitions are from HAPI's generated R4 model, and the manifest from the Bulk Data guide's `BulkDataManifest.fsh`.

| Assumption | Source | Result |
|---|---|---|
| Each status means what its mapping says | The status codes of Observation, Encounter, Procedure, Claim and the three medication resources | Holds. An order `entered-in-error` may have been partly taken; its fills are separate facts and stay. |
| A merge appears as `replaced-by` | `Patient.link.type` | **The survivor's `replaces` states it too, and was ignored; fixed.** |
| `versionId` orders versions | `Meta.versionId` | It only changes with each version. A numeric one is the last resort, and **is no longer compared across resources.** |
| An export without `error` files is complete through `transactionTime` | The manifest | **The current guide calls them `outcome`, so a partial export set a watermark; fixed.** |
| `deleted` holds transaction bundles of `DELETE` requests | The same | Holds |

## HL7 v2.5.1 and MLLP

| Assumption | Source | Result |
|---|---|---|
| The positions and types of the fields that are read | HAPI 2.6.0's v2.5.1 segments | Hold. **SPM-24 and NTE-3 repeat, and hemolysis in a later repetition was missed; fixed.** |
| PID-29 states a death | The same | **PID-30 may state it without a date, and was ignored; fixed.** |
| OBX-11 values | Table 0085, quoted | Hold |
| `AR` means resend, `AE` an error in the content; MSA-2 echoes MSH-10 | v2.5 §2.9.2.2, quoted | Holds |
| The cause fits in MSA-3 | HAPI's `MSA` and `ERR` | **MSA-3 has 80 characters and the cause belongs in ERR; fixed.** |
| MSH-11, MSH-15 and MSH-16 can be ignored | §2.9.2 and §2.9.3, quoted | A deviation, documented and kept: a sender in enhanced mode gets `AA` where it expects `CA` or nothing. Four of the 18 sample files are marked as training. |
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
