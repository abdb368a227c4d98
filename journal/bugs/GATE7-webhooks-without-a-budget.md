# GATE7: Webhook senders exhausted the leader's heap

**Who found it.** A model tester.

**How it showed.** With 32 subscriptions, one action with 490,000 unknown fields stopped two leaders in turn.

**Cause.** Each sender parsed its own page, and kept it until its receiver answered.

**Fix.** Two senders at a time read and render, and then keep only the bytes. Four at a time may keep over 1 MiB, and smaller batches do not wait for those. Holding one reservation until the reply was rejected, because dead receivers would delay the others.

**Test.** `WebhookBudgetTest`.
