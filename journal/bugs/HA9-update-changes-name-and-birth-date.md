# HA9: One update replaced both the name and the birth date

**Who found it.** A model tester, on 0.2.0.

**How it showed.** John Smith, born 1950, became Michael John Smith, born 1985.

**Cause.** A name with further words counted as unchanged.

**Fix.** A correction of the birth date or sex, and a source's merge despite one, need names with the same words.

**Test.** `DemographicsTest#updateCannotExtendTheNameAndChangeTheBirthDate`.
