# Split targets, visits and placeholder demographics

| Problem | Decision | Rejected |
|---|---|---|
| NEW8: a split revived a member that was merged into a third one, and the live member missed an alert. | Refuse, and name the survivor. | Redirecting to the survivor: the steward may have meant to undo that merge. |
| NEW43: a member without identifiers kept its visit with the wrong survivor. | It follows the identifiers that were merged into it, unless the split undoes that merge. Either merge may be the wrong one, so an item asks a steward. | Moving it silently. |
| NEW32: a split ignored what arrived after its preview. | An optional `previewAsOf`, checked after a barrier. | Claiming the member in every sync and batch, which would also cover concurrent writes. It costs every request. |
| NEW11: `19000101` replaced a birth date. | The gateway removes placeholders from every statement, so no reader needs a list. Values that real people have too (1970-01-01, "Jane Doe") go to a steward if they would replace another. | Treating them as unknown in `DemographicMatch`: that changes previews as of earlier times. |
| O2: an unlink was ignored after a link whose time 0.1.0 had shifted. | Within 14 hours it is quarantined. | Applying it: it may be an old one. |
| IC4, IB14, and names that an unrelated split changed in 7 of 200 histories | The split computes each other value that the stored rows permit, and opens an item that lists them. The 200 histories were not run again. | Another guess: IC4's two histories store equal rows. |

A first version of NEW11 kept the known word of "Mary UNK". Its test showed that a steward's edit then replaced "Mary Jones" with "Mary".

NEW8's refusal also refuses the set-up of the first case of the reproduction script of I9, and some steps of `ReviewPropertiesTest` and
`PatientRaceTest`. They now split into the survivor. The tests of O2 and IC4 demanded answers that their input cannot give, and now
assert the refusal and the item.
