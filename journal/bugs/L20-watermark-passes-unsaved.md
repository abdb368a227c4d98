# A watermark passed an unsaved message

**Who found it:** a model tester.

**How it showed:** The member read as clear until the resend.

**Cause:** The listener went on to the next frame.

**Fix:** It keeps such a message on disk, and saves it before any watermark.

**Test:** `MllpDeliveryTest.aWatermarkFollowsAMessageThatWasNotSaved`.
