package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.cireda.ledger.engine.rules.FactNotation;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.service.rules.RuleService;
import com.cireda.ledger.testing.KnownIssue;
import org.junit.jupiter.api.Test;

class OpenRuleIssuesTest {
  /** 414189000 is a fall down stairs. */
  @Test
  @KnownIssue(value = "K11", failure = "an unlisted fall is read or flagged")
  void anUnlistedCodeWithoutAKeywordIsNotUnrelated() {
    assertThat(
            FactNotation.BUNDLED.isRelevant(
                FactNotation.parseFact("f condition sct:414189000 1 display=Tumbled_down_steps")))
        .as("an unlisted fall is read or flagged")
        .isTrue();
  }

  @Test
  @KnownIssue(value = "RD24", failure = "the outdated bundle is refused")
  void anOutdatedBundleDoesNotRestoreARuleThatItsTokenRemoved() {
    String base = RuleBundles.readBundledSource();
    String outdated =
        base
            + "  - {id: extra, version: 1, title: T, citations: [C], needs: [lab], when: 'age > 1', findings: [{severity: info, summary: S}], supporting: [inr.results()]}\n";
    RuleService rules = new ScenarioLedger().ledger.getRules();
    rules.activateBundle(ROOT, outdated);
    rules.activateBundle(ROOT, base);

    assertThat(catchThrowable(() -> rules.activateBundle(ROOT, outdated)))
        .as("the outdated bundle is refused")
        .isNotNull();
  }
}
