# Keeping the answers of 0.4.0

**Problem.** A model's review made six edits without a gate on the engine version. Every compatibility test passed, although four edits changed an answer of 0.4.0.
The recorded logs compare stored rows, not reads, and no recorded answer covered the worklist, a renewal, an export or a preview.

**Data.** The reproductions of 0.4.0's bugs in feeds, matching, charts, findings and rules ran against that release on one node. It then continued each of the 39 resulting
ledgers under four writers, and was killed. A fortieth has data of 0.2.0 beneath it. `killed-under-load-0.4.0.zip.zst` has their files, and about 20,000 answers in 3 MB. Comparing them takes about three minutes.
The scripts that need several nodes, a restore, a browser or a large load are not among them.

| The review's edit | Answers that now differ |
|---|---|
| A possible match flags the member | Recommendations and a signed package |
| A deceased member is flagged for a probable match | The same |
| A delivery is sought in 1,024 later syncs | The worklist |
| A split ignores a steward's removal of a death | A split's preview |

**What failed.** The first recording missed the last two edits. Its device had decided the alert, which counts as a delivery, and its previews took a merged member's identifiers
from the wrong route, so 0.4.0 refused all of them and none was recorded. Coverage by route did not notice either; only making the edits did.

**Clients and archives.** A recorded tablet directory or archive would show only that it parses. `ReleasedClientsTest` instead runs the release itself, which CI builds from its commit:
its archive is restored, and its importer, Java tablet and browser app continue against this build, upgraded and not. A shallow clone skips that test.

**The version.** An importer's record of completed files includes the product's version, so the version rose before any reader changed. So did the peer protocol.
