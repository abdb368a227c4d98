# G20: An unpaired surrogate in a field name fails a whole sync

**Who found it.** A model, as a [gateway lead](../gateway-leads.md).

**How it showed.** One action with such a field name makes the gateway refuse the request, including its valid actions.

**Cause.** The JSON parser rejects the document before the action can be marked invalid.

**Fix.** None; the bug is open.

**Test.** Expected to fail: `SyncJsonTest#unpairedSurrogateInAFieldNameDoesNotFailOtherActions`.
