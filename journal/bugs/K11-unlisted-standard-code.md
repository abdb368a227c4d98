# K11: Real diagnosis codes read as unrelated

**Who found it.** A model tester, from the project's own records of 0.2.0.

**How it showed.** 21 of 21 codes, such as I11.0, raised neither their rule nor a flag.

**Cause.** The lists were short, and any other standard code counted as known.

**Fix.** The ICD-10-CM lists were selected again from the descriptions of all 2023 codes, AHRQ's categories and CMS's lists.
Cardiomyopathy, gestational diabetes and minor or procedural bleeding were left out. The SNOMED CT lists grew from public value
sets and from the model's own knowledge; check digits were verified, but no terminology server confirmed them. An unlisted SNOMED
CT code whose display has a set's keyword is unknown to that set only. One without a display is still unrelated: flagging those
would flag most members.

A second model then looked up all 324 added SNOMED CT codes: 20 in the sample value sets, the others in copies of public code
lists. Most were found with their terms; about 40, nearly all of heart failure, only as members of such a list. It removed 10 that
it could not confirm, and 442304009, which is a dysfunction and not heart failure. Codes that those lists showed to be missing were
added, as were cerebellar and brainstem bleeds (S06.37, S06.38). None of the 190 distinct conditions, procedures, encounters and
observations of the FHIR samples matches another set's keywords or units.

**Test.** `BundledRulesTest`, the cases under "Codes beyond", and `CodeListTest`, which needs the samples.

**The remainder, in engine version 4.** A model's review showed 70694009, a diabetes, reading as unrelated without a display, and with its own,
"Diabetes mellitus AND insipidus…", because of the excluded word. An unlisted SNOMED CT code without a display is now unclassified, and each clause
of a display is tested alone. Flagging every display with both a keyword and an exclusion was rejected: that is every family history.
The bundle lists 31 frequent unrelated codes, which need no display; the simulator's nine routine codes are among them.

| The FHIR and HL7 samples, 24 members | Flagged by a SNOMED CT code | With any indeterminate rule |
|---|---|---|
| 0.3.0 | 0 | 3 |
| With the fix | 0 | 3 |
| With the fix, and the FHIR files' SNOMED CT displays removed | 10 | 10 |

LOINC is unchanged: its lists are far closer to complete, and feeds often omit its displays. Tests: the cases under "Unlisted SNOMED CT codes".
