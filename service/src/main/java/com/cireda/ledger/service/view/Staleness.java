package com.cireda.ledger.service.view;

import com.cireda.ledger.engine.freshness.Freshness;
import com.cireda.ledger.model.Source;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;

/**
 * Why conclusions that need some source kinds may be out of date.
 *
 * @param missingKinds needed kinds that no source covers for the member
 * @param staleAt when the first needed source falls behind; the answer's own time if one is missing
 */
public record Staleness(
    List<Source> behindSources,
    List<Source.Kind> missingKinds,
    boolean pendingRecompute,
    long staleAt) {
  public static Staleness of(
      Freshness freshness, Collection<Source.Kind> neededKinds, boolean pendingRecompute) {
    var behind = new ArrayList<Source>(0);
    var missing = EnumSet.noneOf(Source.Kind.class);
    missing.addAll(neededKinds);
    EnumSet<Source.Kind> needed = missing.clone();
    long now = freshness.systemTime();
    long staleAt = Long.MAX_VALUE;
    for (Source source : freshness.sources()) {
      if (needed.contains(source.getKind())) {
        missing.remove(source.getKind());
        staleAt = Math.min(staleAt, source.hasWatermark() ? Freshness.getStaleAt(source) : now);
        if (Freshness.isBehind(source, now)) {
          behind.add(source);
        }
      }
    }
    if (!missing.isEmpty() || staleAt == Long.MAX_VALUE) {
      staleAt = Math.min(staleAt, now);
    }
    return new Staleness(behind, List.copyOf(missing), pendingRecompute, staleAt);
  }

  public boolean isSourceBehind() {
    return !behindSources.isEmpty() || !missingKinds.isEmpty();
  }

  public boolean isStale() {
    return pendingRecompute || isSourceBehind();
  }
}
