# I10: Members that shared a number after a split were not duplicates

**Who found it.** A model tester, on 0.2.0.

**How it showed.** Two patients of one member stated the same number. After a split, `/v1/identity/duplicates` was empty.

**Cause.** A number was indexed as shared only if its holders differed when it was stated.

**Fix.** A split's entry lists the moved patients, whose numbers are indexed if they have another holder. Indexing every number
with two holders was rejected: the list would scan every member with two sources. Splits by 0.2.0 are not indexed afterwards.

**Test.** `SplitTest#membersThatShareANumberAfterASplitAreDuplicates`.
