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
