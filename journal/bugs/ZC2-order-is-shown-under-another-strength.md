# ZC2: An order was shown under the name of another strength

**Who found it:** a model tester.

**How it showed:** Of two warfarin orders, the 5 mg one had its text only in a second coding. The app showed both under "Warfarin 1 mg tablet", with one pair of buttons. A fill did the same.

**Cause:** The fix of [YW1](YW1-two-strengths-without-a-display-are-one-drug.md) still dropped an order without its own `display` if another had one, and a line printed only that field.

**Fix:** Each current order is a product. A line shows the text of any coding, and an order without one shows its code if that is not the heading's.

**Cost:** None known.

**Test:** `chart.test.ts`, seen failing. The tester's script passes in Chromium.
