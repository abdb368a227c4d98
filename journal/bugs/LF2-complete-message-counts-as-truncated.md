# A complete HL7 message was quarantined as truncated

**Who found it:** a model tester; a model developer found the third case.

**How it showed:** A file had no final line break. Its last message was not loaded, and held the watermark, if it deleted a list item, had an error in an earlier segment, or ended in OBX-11. Release 0.2.0 loads such files.

**Cause:** The fix of [LA4](LA4-truncated-message-applied.md) compared instructions that contain lambdas, took any error for a sign of a cut, and lengthened a field that has one character.

**Fix:** It compares values, counts only an error that the last segment causes, and accepts a final OBX-11.

**Test:** `UnterminatedFileTest.aMessageThatEndsInAnUnreadSegmentIsLoaded` and `aResultThatEndsInItsStatusIsLoaded`. `aResultThatIsCutBeforeItsStatusHoldsTheWatermark` guards against accepting too much.
