# FEED3, FEED4: A prior claim stayed, or was retracted by a rejected one

**Who found it:** a model tester.

**How it showed:** A claim that was named by its number, its `Claim`, a void or `replacedby` stayed effective (FEED3). A rejected replacement retracted the paid claim (FEED4).

**Cause:** The reader retracted only a resource id, for every active claim, and nothing mapped other names to a claim.

**Fix:** A claim's first row states its aliases and the ones that it replaces. `ClaimReplacements` keeps both under each alias, so either may arrive first, and asks `WithdrawalPolicy`. A prior claim with another patient or a later update is disputed. A name that no claim has disputes the claims of that date without an alias of its system; quarantining each would flag payers that send only final versions. Rejected, queued and erroneous replacements replace nothing. A version without a time or number retracts the lines that it lacks.

**Test:** `WithdrawalPropertiesTest`, `ClaimReplacementTest`, and `RecordHistoriesTest` with `withdrawal-histories.txt`.

**Cost:** One directory entry for each FHIR claim, and one for each of its aliases.

**Stored by 0.4.0:** It kept no aliases, so only importing the claims again retracts their priors. A rejected claim now names the priors that it `keeps`, and `EarlierWithdrawals` restores and disputes one that it had retracted (`WithdrawalAfterUpgradeTest`).
