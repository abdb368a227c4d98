# Acknowledged content was stored nowhere

**Who found it:** a model tester.

**How it showed:** An embedded report beside a result was dropped.

**Cause:** Only messages without facts were archived.

**Fix:** So is any with unsupported content, which costs its size.

**Test:** `ListenerTest.aMessageWithAFactAndUnsupportedContentIsArchived`.
