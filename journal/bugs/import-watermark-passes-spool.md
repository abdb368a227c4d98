# An import's watermark passed spooled MLLP messages

**Who found it:** a model tester, as a lead.

**How it showed:** A listener stopped with a result in its spool, and `import --watermark` declared the source complete without it.

**Cause:** Only a `ZWM` looked at the spool.

**Fix:** Before it sends any watermark, an import waits until a listener has saved the spool's messages, and fails if one takes longer than `--timeout`. It queues those that were answered as not saved, because their resend may differ or never come. Loading them itself was rejected: its `--enroll` and `--encoding` may differ from the listener's. It sees only the spool of its own state directory.

**Test:** `ListenerSpoolTest.anImportsWatermarkWaitsForTheSpool` and `theWaitFailsWithoutAListener`.
