# An unclosed quote silently swallowed rows

**Who found it:** a model tester.

**How it showed:** Two fills were lost, with exit status 0 and a watermark.

**Cause:** The first fix of LA12 required an exact number of separators, but a field is usually quoted because it has one.

**Fix:** That fix was undone. Its successor looks for rows inside the field.

**Test:** `DelimitedReaderTest.refusesAQuoteThatIncludesLaterRows`.
