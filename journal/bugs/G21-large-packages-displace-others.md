# G21: A few large packages displaced every later one

**Who found it.** A model, while checking the fix of C11.

**How it showed.** Once the soonest packages had 12 MiB, an ordinary patient with a later visit got none. The reply said so, but a visit stays in the
window for 12 hours, so the patient could go without advice at their visit.

**Cause.** The limit ended the list, whatever the size of the remaining packages.

**Fix.** A reserve of 2 MiB then takes packages under 16 KB, and reads at most that much of each version. Large packages past the limit are
still omitted, and `visitsOmittedFrom` names the first. A reply can be a sixth larger.

**Test.** `LargeRowTest#largePackagesDoNotDisplaceTheOrdinaryOnesOfLaterVisits`.
