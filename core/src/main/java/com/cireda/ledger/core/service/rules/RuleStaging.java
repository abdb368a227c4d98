package com.cireda.ledger.core.service.rules;

import com.cireda.ledger.core.Position;
import com.cireda.ledger.core.catalog.CodeTables;
import com.cireda.ledger.core.model.CodeTableSet;
import com.cireda.ledger.core.model.StagedRules;
import com.cireda.ledger.core.service.Principal;
import com.cireda.ledger.core.service.Proposal;
import com.cireda.ledger.core.service.Snapshot;
import com.cireda.ledger.core.service.Transactions;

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
