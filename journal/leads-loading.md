# Leads on loading and the tablets

Model testers listed these without a reproduction. The bugs have their files in [bugs](bugs).

| Lead | Tried with | Result |
|---|---|---|
| A second MLLP spool is never drained | Test | Bug TA1 |
| A watermark passes what a restore lost | Test | Bug OB1 |
| A resent conflict is applied after a restore | Test | Bug `conflict-applied-after-restore`, in both tablets |
| The Java tablet's clock is slow or reset | Test | Bug `java-tablet-slow-clock` |
| A save fails after its rename | Test | Bug `failed-save-loses-decision` |
| Rows above the header; a second header | Test | Bug TA13 |
| The built-in mapping is not recorded | Test | Bug `built-in-mapping-forgotten` |
| A quarantined correction of the patient | Test | Bug LA19 |
| A future `ZWM`; bytes between frames; a listener's time zone | Tests | Fixed with K46, E2 and E3. A `ZWM` is read in the same zone as the facts. |
| A resumed import; another cluster's checkpoint; MSH-18 in a replay | Scripts | Bugs E15, E8 and E21 |
| A second rebill on one day | Script | Bug E4 |
| A killed browser, trusted TLS, failover behind HAProxy | Tests | They hold. The trust that conda-forge's `certutil` writes is ignored by Debian's Chromium, so CI installs Debian's. |
| Full storage in the browser | Test | Nothing is lost. Bug `full-storage-unexplained` |
| Two tests that each failed once, on a repeated deletion and on announced conflicts | 30 and 16 repeats at a load average of 70 | No failure |
| Slow links, 30-day placeholders, key rotation | Existing tests | They hold. |
| `uncorrectedDevices` covers one page | Reading | The API says so, and the console joins all pages. |
| One acknowledgement for a frame of several messages | Reading | It follows the commit of all of them, so none is lost. |
| CDS feedback with an unknown member | Test | Bug `cds-feedback-unknown-member` |
| The Java tablet's files have no checksum | Test | Bug LA20 |
| A browser that must trust a restored cluster's new authority | Test | Decisions wait, and arrive once each after it trusts the authority. |
| A retried 408 never shrinks the tablet's batch | Test | Bug `stalled-upload-never-split` |
| RB4's item stays open after a later correction | Test | True, and fixed with RB4 |
| LA19 with OBX-11 `A` or OBR-25 `C` | Test | True, and fixed with LA19 |
| A resumed import takes a claim's next line for its first | Reading | It translates the rows that it skips. The same mistake in a replay was bug LC1. |
| Concurrent backups on one node share a directory | Three at once, on three nodes | They run one after another, and each restores. |
| A removed node in `initialVoters` hinders a node with an empty disk | Three voters, one replaced | The restarted node's list no longer has it, and the node rebuilds. |
| A revoked admin vouches for a waiting voter | One voter dead, one killed and restarted | It gets 503, and the voter waits until `adminToken` vouches. |
| The same on a voter that has not restarted | Reading | The token is checked as for any request, which a node without a quorum refuses (K52). |
| E1 with flushed stores | Its script, after a graceful stop of three nodes | Each node retries its read, and no fact or action is lost. |
| `import --watermark` passes an MLLP spool | Test | Bug `import-watermark-passes-spool` |
| An HL7 fragment gets `AA` | Test | Bug `fragment-loaded-as-whole` |
| A notice to recheck offers no download after the visit | Test | Bug `recheck-after-visit` |
| Bulk Data manifests were only read | Scripts | Bugs E11, K26 and TA7 |
| A Medication corrected in a later import; an en dash in a code | Tests | Bugs X1 and `R-lead-en-dash-in-code` |

## Files as people save them

A tool rewrote one sample per reader in 333 ways, such as CRLF, a byte-order mark or no final line break. None was misread silently.

| Reader | Variants | As expected | Refused | Changed on purpose, or kept as typed |
|---|---|---|---|---|
| Delimited | 74 | 46 | 17 | 11 |
| HL7 v2 | 12 | 11 | 1 | 0 |
| FHIR NDJSON | 50 | 27 | 18 | 5 |
| FHIR Bundle | 51 | 29 | 17 | 5 |
| Bulk Data manifest | 35 | 25 | 10 | 0 |
| Mapping | 27 | 21 | 4 | 2 |
| Code map | 51 | 38 | 9 | 4 |
| Rule bundle, only compiled | 33 | 24 | 9 | 0 |

Two refused forms are ordinary: a manifest's time with a space for the `T`, which FHIR forbids, and `TRUE` in a rule bundle.
