# The replay of a line with a syntax error overrides a later version

**Who found it:** a model tester.

**How it showed:** A corrected, undated stop ended the order that a later import had as active, without an item.

**Cause:** A line that is not JSON names no record, so the fix of LC7 has no order of arrival for it.

**Fix:** None was tried; the bug is open. The type and id could be read from the text, as its patient is.

Expected to fail: `ReplayOrderTest#aLineWithASyntaxErrorDoesNotEndTheOrderThatFollowedIt`.
