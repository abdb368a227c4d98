# U1: The upgrade from 0.1.0 withdraws a recommendation on an oversize chart (open)

**Who found it.** `ReleasedChartTest`, when it was added to CI.

**How it showed.** A member has a million readings and a warning. After the upgrade, an action on it gets `withdrawn` instead of
`applied` or `superseded`. Earlier answers are unchanged.

**Cause.** Not confirmed. The automatic upgrade raises the rule's version, and the fix of C4 then reissues only if the rule fires
on the facts in hand. The warning's evidence follows all readings, so it probably lies beyond what is loaded.

**Fix.** Not attempted yet.

**Test.** `ReleasedChartTest#millionReadings`, expected to fail. Its checks before the verdict still fail the build; the two after
it are not reached.
