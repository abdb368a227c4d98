package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.feeds.FeedRecord;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;

/**
 * The drug that an order, a fill or a statement took from a Medication.
 *
 * @param updatedAt the time of that version of the Medication, as in {@link ReferenceTarget}
 */
public record MedicationUse(
    String resourceUrl,
    String medicationUrl,
    long updatedAt,
    List<String> codes,
    int ingredientCount,
    String patientId,
    List<String> types) {
  public static MedicationUse parse(String text) {
    return Json.decode(text.getBytes(StandardCharsets.UTF_8), MedicationUse.class);
  }

  static List<String> listCodes(JsonNode medication) {
    return medication.path("status").asText().equals("entered-in-error")
        ? List.of()
        : medication.findValues("coding").stream()
            .flatMap(JsonNode::valueStream)
            .map(coding -> coding.path("code").asText())
            .sorted()
            .toList();
  }

  /** Returns a text that is equal for the versions of a Medication that state the same drug. */
  public String formatVersion() {
    return formatVersion(codes, ingredientCount);
  }

  static String formatVersion(JsonNode medication) {
    return formatVersion(listCodes(medication), medication.path("ingredient").size());
  }

  private static String formatVersion(List<String> codes, int ingredientCount) {
    return codes + " " + ingredientCount;
  }

  String format() {
    return new String(Json.encode(this), StandardCharsets.UTF_8);
  }

  /** Returns a record that flags the patient, if {@code medication} has become another drug. */
  Optional<FeedRecord> findChange(ReferenceTarget medication) {
    if (!medication.isOnServer() || medication.updatedAt() < updatedAt) {
      return Optional.empty();
    }
    JsonNode current = References.parseJson(medication.value());
    List<String> newCodes = listCodes(current);
    String cause =
        "%s took the codes %s from %s, which now has %s; import a new version of it, then resolve this item"
            .formatted(resourceUrl, codes, medicationUrl, newCodes);
    return (newCodes.containsAll(codes) && current.path("ingredient").size() == ingredientCount)
        ? Optional.empty()
        : Optional.of(
            FeedRecord.of(
                1,
                cause,
                translation -> {
                  translation.setSubjectId(patientId);
                  translation.setPartTypes(types);
                  translation.addError(cause);
                }));
  }
}
