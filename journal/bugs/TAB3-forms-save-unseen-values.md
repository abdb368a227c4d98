# TAB3, TAB6, TAB9, TAB19: Forms saved what their user had not meant

**Who found it.** A model tester of 0.4.0.

**How it showed.** "Not a drug" stayed ticked for the next allergen. A blood pressure typed three days earlier was charted as today's. A unit fell back to pounds after a save. Two tabs saved one draft twice. A cancelled visit dropped a draft without a word.

**Cause.** The checkbox was outside the draft, the units inside it, and a draft had neither a time nor an identity.

**Fix.** Every field is in the draft, with the id and time of its last edit, and a form clears as a whole. A value older than an hour, or from 0.4.0, blocks the save until it is confirmed or discarded. An outbox entry names its drafts, and the transaction refuses a second save. The last saved unit is the clinician's default. A draft without a package is a notice. Stored findings do not reveal which were affected.

**Test.** `forms-browser.test.ts`.
