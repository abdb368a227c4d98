package com.cireda.ledger.engine.freshness;

import com.cireda.ledger.engine.EngineFeature;
import com.cireda.ledger.engine.rules.RuleBundle;
import com.cireda.ledger.model.Source;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The sources and rules in force over a span of system time. Immutable.
 *
 * @param rulesActivatedAt zero before the first activation, when {@code rules} is empty
 * @param engineVersion the logic that decides entries: the highest version that an entry has named
 */
public record Environment(
    SortedMap<String, Source> sources, RuleBundle rules, long rulesActivatedAt, int engineVersion) {
  public boolean isEnabled(EngineFeature feature) {
    return feature.isEnabledIn(engineVersion);
  }

  public boolean hasLinkedSource() {
    return sources.values().stream().anyMatch(source -> source.getScope() != Source.Scope.ALL);
  }

  public Environment withSource(Source source) {
    var updated = new TreeMap<>(sources);
    updated.put(source.getSourceId(), source);
    return new Environment(
        Collections.unmodifiableSortedMap(updated), rules, rulesActivatedAt, engineVersion);
  }

  public Environment withEngineVersion(int version) {
    return new Environment(sources, rules, rulesActivatedAt, version);
  }
}
