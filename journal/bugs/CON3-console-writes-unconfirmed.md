# CON3, CON7, TAB20: The console made surprising changes without asking

**Who found it.** A model tester of 0.4.0.

**How it showed.** It scheduled visits that no tablet gets, or twice; cancelled a visit that had moved; overrode "Different people"; demoted the only admin; and erased another nurse's tablet.

**Cause.** The forms wrote without reading the current state, and a link was always sent as confirmed.

**Fix.** Each form reads first, and names what would change. A link is confirmed only after the cluster has refused it. The checks are the console's own: the API is unchanged, and a change between the read and the write passes. A scheduler may read neither devices nor members, so gets a warning only for a clinician without visits or a past start.

**Test.** `console-forms-browser.test.ts`.
