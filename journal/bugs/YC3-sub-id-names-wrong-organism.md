# YC3, YC4: Details named a wrong organism, and a long word widened the page

**Who found it.** A model tester of the fix for VC7, on a node and in the tablet app.

**How it showed.** YC3: in an order whose results share OBX-4, a urine's leukocytes read "For None seen", and a susceptibility "For Growth" without its organism. YC4: a comment with 600 characters and no space made a page of 800 pixels 5,138 wide.

**Cause.** `ResultSegments` took the first value of any test with "bacteri" or "culture" in its name as the organism. The items of the grid `.facts` were as wide as their longest word.

**Fix.** A test for bacteria or fungi counts only if it identifies them, and a result lists every earlier value that may be its organism ("For Growth / E. coli"). The column of `.facts` no longer grows with its content.

**Cost and stored data.** A test that is named only "Bacteria" names no organism; an existing test's name became "Bacteria identified". No release stored details.

**Test.** `Hl7ReaderTest#keepsWhatQualifiesAFact`. YC4 has no test.
