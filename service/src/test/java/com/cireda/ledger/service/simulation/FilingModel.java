package com.cireda.ledger.service.simulation;

import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Filing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Exact namespaces and ties by arrival, as openapi.yaml defines them. */
final class FilingModel {
  private final Map<List<String>, String> firstNamespaces = new HashMap<>();
  private final Map<List<String>, Fact> highestRows = new HashMap<>();

  /** Returns {@code row} with its stored id and revision, or empty if it is not stored. */
  Optional<Fact> fileRow(Fact row) {
    Filing filing = row.getFiling();
    Fact.Builder filed = row.toBuilder().clearFiling();
    String namespace = filing.getNamespace();
    if (!namespace.isEmpty()
        && !namespace.equals(
            firstNamespaces.computeIfAbsent(
                List.of(row.getSourceId(), row.getRecordId()), _ -> namespace))) {
      filed.setRecordId(namespace + "^" + row.getRecordId());
    }
    List<String> key = List.of(row.getSourceId(), filed.getRecordId());
    Fact highest = highestRows.get(key);
    if (highest != null
        && highest.getRevision() != row.getRevision()
        && highest.getRevision() >= filing.getTieFrom()
        && highest.getRevision() < filing.getTieTo()) {
      if (filed.setRevision(highest.getRevision()).build().equals(highest)) {
        return Optional.empty();
      }
      filed.setRevision(highest.getRevision() + 1);
    }
    if (highest == null || filed.getRevision() >= highest.getRevision()) {
      highestRows.put(key, filed.build());
    }
    return Optional.of(filed.build());
  }
}
