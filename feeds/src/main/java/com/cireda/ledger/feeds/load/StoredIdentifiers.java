package com.cireda.ledger.feeds.load;

import com.cireda.ledger.feeds.fhir.PatientIdentifiers;
import com.google.common.cache.CacheBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Keeps the digests of patients' identifiers in the cluster. Not thread-safe. */
final class StoredIdentifiers implements PatientIdentifiers {
  private static final int UNSAVED_COUNT_MAX = 1000;
  private static final int CACHE_SIZE_MAX = 100_000;

  private final DependencyClient client;
  private final List<DependencyClient.Dependency> unsaved = new ArrayList<>();
  private final Map<String, List<String>> contentsByTarget =
      CacheBuilder.newBuilder().maximumSize(CACHE_SIZE_MAX).<String, List<String>>build().asMap();

  StoredIdentifiers(DependencyClient client) {
    this.client = client;
  }

  @Override
  public void addPatient(String patientId, List<String> tokens) {
    List<String> targetIds = tokens.stream().map(StoredIdentifiers::computeTargetId).toList();
    for (String targetId : targetIds) {
      addDependency(LoadItem.computeDigest(targetId + patientId), targetId, patientId);
    }
    // Each version replaces this list.
    String listId = computeListId(patientId);
    addDependency(listId, listId, targetIds.toString());
  }

  @Override
  public boolean hasIdentifier(String patientId, String token) {
    return listContents(computeListId(patientId)).stream()
        .anyMatch(targetIds -> targetIds.contains(computeTargetId(token)));
  }

  @Override
  public List<String> listPatientIds(String token) {
    return listContents(computeTargetId(token));
  }

  /** Call before any lookup. */
  void saveIdentifiers() {
    client.saveDependencies(unsaved);
    unsaved.clear();
  }

  private void addDependency(String recordId, String targetId, String content) {
    contentsByTarget.remove(targetId);
    unsaved.add(new DependencyClient.Dependency(recordId, targetId, "stored", content));
    if (unsaved.size() == UNSAVED_COUNT_MAX) {
      saveIdentifiers();
    }
  }

  private List<String> listContents(String targetId) {
    return contentsByTarget.computeIfAbsent(targetId, client::listContents);
  }

  private static String computeListId(String patientId) {
    return LoadItem.computeDigest("Patient.identifier of " + patientId);
  }

  private static String computeTargetId(String token) {
    return LoadItem.computeDigest("Patient?identifier=" + token);
  }
}
