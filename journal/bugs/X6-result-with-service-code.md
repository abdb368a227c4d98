# X6: A result with only a CPT code made its test overdue

**Who found it.** A model tester, on 0.2.0.

**How it showed.** An INR coded 85610 gave an unflagged `inr-overdue`.

**Cause.** As in C12, a list of services classified a result.

**Fix.** As in C12. Such a result is unclassified, and can be mapped.

**Test.** `BundledRulesTest`, the cases under "A list classifies only".
