package com.cireda.ledger.engine.chart;

import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.engine.timeline.Timeline;
import com.cireda.ledger.model.ChartBlock;
import com.cireda.ledger.model.Fact;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole timeline as the input of evaluations. Only {@link #addFindings} may extend it. */
public final class TimelineChart implements RuleChart {
  private final Timeline timeline;
  private final RuleBundle rules;
  private @Nullable List<Fact> facts;

  public TimelineChart(Timeline timeline, RuleBundle rules) {
    this.timeline = timeline;
    this.rules = rules;
  }

  @Override
  public Timeline getTimeline() {
    return timeline;
  }

  @Override
  public List<Fact> getFacts() {
    if (facts == null) {
      facts = timeline.listEffective(rules::isRelevant);
    }
    return facts;
  }

  @Override
  public void addFindings(ChartBlock block) {
    var _ = timeline.addBlock(block, _ -> true);
    facts = null;
  }
}
