# TA8: CDS cards omitted qualifiers and end dates

**Who found it.** A model tester.

**How it showed.** A hemolyzed potassium read the same as supporting and as contradicting evidence, and a stopped order read like an active one.

**Cause.** A card's line for a fact had fewer fields than the tablet's.

**Fix.** It also has the qualifiers, the days of supply and the end of validity.

**Test.** `CdsHooksTest#evidenceShowsQualifiersSupplyAndEnd`.
