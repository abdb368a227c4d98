# TAB4, TAB12: New critical advice, and an opened member, were out of view

**Who found it.** A model tester of 0.4.0.

**How it showed.** An alert arrived without any change on screen. A member opened below six notices.

**Cause.** The bar counted only notices, and opening scrolled to the notices.

**Fix.** The bar has an alert for critical advice that arrives while the screen is open, until it is opened or decided. Opening scrolls to the member.

**Test.** `forms-browser.test.ts`.
