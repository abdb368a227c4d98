package com.cireda.ledger.simulator.checker.model;

import com.cireda.ledger.simulator.checker.rules.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * When packages showed each version of a rule. An upgrade of the nodes can activate a new one.
 * Thread-safe.
 */
public final class RuleVersions {
  private final Map<Rule, Map<Integer, Window>> periodsByRule = new ConcurrentHashMap<>();

  public void recordVersion(Rule rule, int ruleVersion, long time) {
    periodsByRule
        .computeIfAbsent(rule, _ -> new ConcurrentHashMap<>())
        .merge(
            ruleVersion,
            new Window(time, time),
            (period, _) ->
                new Window(Math.min(period.earliest(), time), Math.max(period.latest(), time)));
  }

  /** For each change of a rule, the times between which it was activated. */
  public List<Map.Entry<Rule, Window>> listActivations() {
    List<Map.Entry<Rule, Window>> activations = new ArrayList<>();
    periodsByRule.forEach((rule, periodsByVersion) -> {
      List<Window> periods = List.copyOf(new TreeMap<>(periodsByVersion).values());
      for (int index = 1; index < periods.size(); index++) {
        activations.add(
            Map.entry(
                rule,
                new Window(periods.get(index - 1).latest() + 1, periods.get(index).earliest())));
      }
    });
    return activations;
  }
}
