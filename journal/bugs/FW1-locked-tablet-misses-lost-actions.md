# FW1, FW2: A locked tablet did not count or send some actions that a restore lost

**Who found it.** The model that fixed TAB14 left both as leads. They were then reproduced in Chromium.

**How it showed.** After a restore without `--keep-tokens`, a tablet counted no unsent action, although the cluster had lost some that only it could resend (FW1). If a lost action was no longer retained, as on a replaced tablet, a locked one sent none of the later ones, and its clinician was never told of the loss (FW2).

**Cause.** Such a restore ends the upload grant, by which a locked tablet learns of it. The grant could not upload the placeholder that fills a lost sequence, and a placeholder that was made while locked had no owner.

**Fix.** `GET /v1/sealing-key` lists the lost intervals, and a tablet without a grant makes the actions in them unsent. A grant uploads placeholders that precede an authored action. That gives a thief nothing new, since a repeated action also consumes a sequence.

**Cost.** The times of restores are public.

A relayed placeholder also differed from its resend in a compact sync, by one missing field, so the app dropped it and its notice. They are now equal.

**Test.** `locked-faults.test.ts`, `RelayAccessTest#aGrantUploadsAPlaceholderOnlyBeforeAnAuthoredAction`.
