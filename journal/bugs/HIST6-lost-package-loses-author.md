# HIST6, TAB15, RD20, RC13: An action on a lost package had no author

**Who found it:** two model testers and a model reviewer.

**How it showed:** After a restore, resent actions showed under "An unknown clinician" and raised no notice. A resent allergy flagged nothing. A resent retraction could not be filed, and a filed finding could never be retracted. A held package that showed a lost merge was not recalled by an upload.

**Cause:** The author was derived from the package alone, and any restore made it unknown.

**Fix:** `DeviceAuthors` takes the author whose key sealed a relayed action, which is now stored with it, or else the device's only recorded clinician since the backup. Where neither exists, the device stands for the author when a retraction is matched. Such actions give notices, which name only a member of the caseload, and [flag the chart](TAB2-finding-in-review-counts-as-absent.md). A sync without packages reports each held lost package, at first only with `clinicianNotices` and now always, at first only with `clinicianNotices`, which left RC13 open for other clients, and the Java tablet deletes one whose member was merged or split. The tablet app always downloads in the same sync.

**Limit:** [NC3](NC3-lost-reassignment-misattributes.md).

**Cost:** A client that deletes every recalled package, whatever the reason, lacks a lost one until its next download. Both tablets of 0.4.0 know `packageLost`, and keep such a package.

**Stored by 0.4.0:** Its actions keep their empty clinician in every answer, but a filing derives the author.

**Test:** `FindingReviewTest.actionsOnALostPackageKeepTheirAuthorAndFlagTheChart`, `onlyASealedCopyProvesTheAuthorAcrossALostReassignment` and `anUploadReportsAHeldPackageThatARestoreLost`; `RestoredStateTest.anUploadWithoutClinicianNoticesReportsAHeldPackageThatARestoreLost`, which was seen to fail; `TabletTest.aLostPackageIsDeletedIfItReflectsAChangeOfIdentity`.
