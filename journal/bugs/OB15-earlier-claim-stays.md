# OB15: A claim of an earlier release stays with its first patient

**Who found it:** a model tester, while checking the fixes.

**How it showed:** Its adjustment for another patient left it with both, without a flag.

**Cause:** Earlier releases kept no directory of claims.

**Fix:** **Open** until the original is imported again, which moves it. A claim is stored only in its patient's chart, so finding
it by id means reading every chart. Flagging each adjustment without an original was rejected: the item could not name the first
patient, and files of final claims consist of such rows.

**Test:** `TwoUpgradesImportTest`, "a stored claim moves once it is repeated". Expected to fail:
`aStoredClaimMovesWithoutARepeat`.
