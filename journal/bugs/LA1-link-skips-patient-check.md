# LA1: Another person's result joined a member if it arrived before the link (also HA4)

**Who found it.** Two model testers, independently, on 0.2.0.

**How it showed.** An eGFR of 95 with another name and birth date cleared a critical alert, without an item or a flag.

**Cause.** An unlinked patient is compared only with its own earlier statements, and the link compared nothing.

**Fix.** A link to waiting facts whose stated demographics contradict the member gets 409, unless the member has `confirm: true`.
Linking with a flag was rejected, because the stranger's facts would be on the chart.

**Test.** `DemographicsTest#linkToFactsOfAnotherPersonNeedsAConfirmation`.
