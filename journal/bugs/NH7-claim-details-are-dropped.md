# NH7: The details of a claim's item were dropped

**Who found it:** a model tester, as a lead; a model repeated it on a cluster.

**How it showed:** CPT 1111F in `item.detail` stated no fact, nor did the ingredients of a compound.

**Cause:** `detail` and `subDetail` were not read.

**Fix:** Each with a CPT or HCPCS code, or a standard drug code in a pharmacy claim, is a line with its item's date and supply. Other details, such as fees, state nothing.

**Cost:** None known.

**Test:** `FhirElementsTest#anItemsDetailsAreItsIngredientsOrItsServices`, seen to fail.
