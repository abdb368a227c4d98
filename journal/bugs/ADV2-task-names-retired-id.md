# ADV2: A Task named a patient id that its source had retired

**Who found it.** A model tester of 0.4.0.

**How it showed.** After an A40 or A47, `for.identifier` had the old id.

**Cause.** The ids were in the order of their links, and a pair did not record the direction of its merge.

**Fix.** A pair records the retired id, and an event lists such ids last. A merged member's withdrawals now have the ids that it had before the merge. Pairs that 0.4.0 stored have no direction, and keep their order until the source's next merge of them.

**Test.** `OutboundApiTest#aTaskNamesTheIdThatItsSourceStillUses`.
