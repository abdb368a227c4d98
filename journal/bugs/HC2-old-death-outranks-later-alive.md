# HC2: An old death report outranked a later admission that stated the patient alive

**Who found it.** A model tester, with recorded histories.

**How it showed.** The admission arrived first, and the member stayed dead.

**Cause.** A reference recorded its time only if it changed the death.

**Fix.** Every stated vital status records its time, as in HC1. Each such message now rewrites its patient's catalog row.

**Test.** `StatementOrderTest`.
