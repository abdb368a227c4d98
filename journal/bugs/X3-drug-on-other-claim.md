# X3: A drug on a claim of another type was no fill

**Who found it:** a model tester.

**How it showed:** Metformin raised no alert.

**Cause:** Only type `pharmacy` gave fills.

**Fix:** `PDE` is a pharmacy claim, and on other claims an NDC or RxNorm item is a fill. Beside a CPT or HCPCS code it describes
an administered dose, and stays a service.

**Test:** `RecordHistoriesTest`, "a drug on a claim of another type is a fill".
