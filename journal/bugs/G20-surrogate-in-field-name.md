# G20: An unpaired surrogate in a field name failed a whole sync

**Who found it.** A model, as a [gateway lead](../gateway-leads.md).

**How it showed.** One action with such a field name made the gateway refuse the request, including its valid actions.

**Cause.** Jackson rejects the document, although the grammar of JSON allows it.

**Fix.** Before a sync is parsed, `\ud800` in a field name becomes `?ud800`, so the action is saved with that unknown field. It costs one
pass over the body and one copy. Switching to Jackson's character parser failed: in 2.23 it has the same check, and no feature disables it.
A body past the stated JSON limits, or with a repeated field, is still refused whole, as the manual now says.

**Test.** `SyncJsonTest#unpairedSurrogateInAFieldNameDoesNotFailOtherActions` and `#replacesOnlyUnpairedSurrogatesAndOnlyInFieldNames`.
