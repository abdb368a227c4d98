# C12: A drug with an allergen's SNOMED CT code read as no medication

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An amoxicillin order beside a penicillin allergy was clear and unflagged.

**Cause.** Any value set that listed a code classified it, for every type of fact.

**Fix.** The compiler records which types the rules select from each set, and only those sets classify a fact. The SNOMED CT
substances also joined their drug classes.

**Test.** `BundledRulesTest`, the cases under "A list classifies only".
