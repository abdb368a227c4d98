# LG4: An AL1 revives the ended one of two entries

**Who found it:** a model tester.

**How it showed:** An allergen had a deleted and an active IAM entry. After an AL1 listed it, the deletion of the active entry left the critical alert. 0.2.0 removes it.

**Cause:** By reading, `RecordInstances` files a list item without an identifier under the first record that matches.

**Open.** Choosing the record that is active on arrival was considered, but a repeated import would then file one message under two records. No fix was tried.

**Test:** Expected to fail: `RecordHistoriesTest#aListRepeatsTheActiveOneOfTwoEntries`.
