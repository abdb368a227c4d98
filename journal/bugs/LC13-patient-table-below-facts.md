# Patient rows below a second header were checked too late

**Who found it:** a model tester.

**How it showed:** The results above them were loaded for a member whom the patient row contradicted.

**Cause:** The first pass read a file only if its first table had patients.

**Fix:** It reads every delimited file whose mapping has a layout of patients, at the cost of parsing it twice.

**Test:** `DelimitedReaderTest.previewsThePatientsBelowASecondHeader`.
