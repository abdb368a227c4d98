package com.cireda.ledger.service.rules;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CodeTables;
import com.cireda.ledger.model.CodeTableSet;
import com.cireda.ledger.model.StagedRules;
import com.cireda.ledger.service.transaction.Principal;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.transaction.Snapshot;
import com.cireda.ledger.service.transaction.Transactions;

/**
 * Lets every node prepare what one request will activate. Apply would otherwise compile and decode
 * it while all later entries wait.
 */
final class RuleStaging {
  private StagedRules lastStaged = StagedRules.getDefaultInstance();

  static CodeTableSet getTableSet(Snapshot snapshot) {
    return snapshot.catalog().getEnvironments().getCodeTables().getTableSet(snapshot.asOf());
  }

  /** Stages {@code rules}, and returns a proposal that activates its bundle and its drug table. */
  Proposal stageRules(Snapshot snapshot, StagedRules rules) {
    if (!rules.equals(lastStaged)) {
      Position position =
          new Transactions(snapshot.cluster(), null)
              .commitPlan(
                  Principal.ROOT,
                  _ -> {
                    var staging = new Proposal();
                    staging.editCatalog().setStagedRules(rules);
                    return staging.markPreliminary();
                  });
      snapshot.cluster().awaitPreparedRules(position.index());
      lastStaged = rules;
    }
    var activation = new Proposal();
    activation.editCatalog().setRuleBundle(rules.getRuleBundle());
    if (!rules.getDrugTable().isEmpty()) {
      String digest = CodeTables.computeDigest(rules.getDrugTable());
      activation
          .editCatalog()
          .setCodeTables(getTableSet(snapshot).toBuilder().setDrugTableDigest(digest));
    }
    return activation;
  }
}
