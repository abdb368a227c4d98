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
  private final Map<String, List<String>> patientIdsByToken =
      CacheBuilder.newBuilder().maximumSize(CACHE_SIZE_MAX).<String, List<String>>build().asMap();

  StoredIdentifiers(DependencyClient client) {
    this.client = client;
  }

  @Override
  public void addIdentifier(String token, String patientId) {
    patientIdsByToken.remove(token);
    String targetId = computeTargetId(token);
    unsaved.add(
        new DependencyClient.Dependency(
            LoadItem.computeDigest(targetId + patientId), targetId, "stored", patientId));
    if (unsaved.size() == UNSAVED_COUNT_MAX) {
      saveIdentifiers();
    }
  }

  /** Call after the last {@link #saveIdentifiers}. */
  @Override
  public List<String> listPatientIds(String token) {
    return patientIdsByToken.computeIfAbsent(
        token, _ -> client.listContents(computeTargetId(token)));
  }

  void saveIdentifiers() {
    client.saveDependencies(unsaved);
    unsaved.clear();
  }

  private static String computeTargetId(String token) {
    return LoadItem.computeDigest("Patient?identifier=" + token);
  }
}
