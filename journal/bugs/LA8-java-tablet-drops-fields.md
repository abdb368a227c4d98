# The Java tablet dropped fields

**Who found it:** a model tester.

**How it showed:** A deferral never ended offline.

**Cause:** Its records lacked them.

**Fix:** They have them, and `PackageView.getDisposition` ages a deferral.

**Test:** `PackageViewTest`.
