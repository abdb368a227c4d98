# A complete HL7 message was quarantined as truncated

**Who found it:** a model tester.

**How it showed:** A file had no final line break. Its last message was not loaded, and held the watermark, if it deleted a list item or had an error in an earlier segment. Release 0.2.0 loads such files.

**Cause:** The fix of [LA4](LA4-truncated-message-applied.md) compared instructions that contain lambdas, and took any error for a sign of a cut.

**Fix:** It compares values, and counts only an error that the last segment causes.

**Test:** `UnterminatedFileTest.aMessageThatEndsInAnUnreadSegmentIsLoaded`. `aResultThatIsCutBeforeItsStatusHoldsTheWatermark` guards against accepting too much.
