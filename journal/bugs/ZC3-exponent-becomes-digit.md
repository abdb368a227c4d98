# ZC3: A result of 10⁵ was stored as 105

**Who found it:** a model tester, on a cluster.

**How it showed:** So was `10^5` of type NM or SN, and `120^80` became 12080.

**Cause:** Unicode normalization turns a superscript into a digit, and `ResultSegments` joined the components of a value without a separator.

**Fix:** Such values are text, with the caret between two numbers.

**Cost:** Importing a stored one again contradicts it.

**Test:** `Hl7ReaderTest#joinsNoTwoNumbersIntoOne`, seen to fail.
