package com.cireda.ledger.feeds.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.Map;
import org.hl7.fhir.r4.model.IdType;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the references that a translation follows by rewriting the resource, so that a
 * quarantined resource can be replayed without its bundle.
 */
public final class References {
  private final Map<String, String> patientIdsByUrl = new HashMap<>();
  private final Map<String, JsonNode> medicationCodesByUrl = new HashMap<>();

  void addEntry(JsonNode entry) {
    JsonNode resource = entry.path("resource");
    String fullUrl = entry.path("fullUrl").asText();
    String id = resource.path("id").asText(getUrlId(fullUrl));
    switch (resource.path("resourceType").asText()) {
      case "Patient" -> {
        if (fullUrl.startsWith("urn:")) {
          patientIdsByUrl.put(fullUrl, id);
        }
      }
      case "Medication" -> {
        if (resource.has("code")) {
          medicationCodesByUrl.put("Medication/" + id, resource.get("code"));
          medicationCodesByUrl.put(fullUrl, resource.get("code"));
        }
      }
      default -> {}
    }
  }

  void resolveReferences(ObjectNode resource, String fullUrl) {
    if (!resource.has("id") && !fullUrl.isEmpty()) {
      resource.put("id", getUrlId(fullUrl));
    }
    resolvePatient(resource.path("subject"));
    resolvePatient(resource.path("patient"));
    resource.path("link").forEach(link -> resolvePatient(link.path("other")));
    String medicationUrl = resource.path("medicationReference").path("reference").asText();
    JsonNode code = medicationUrl.isEmpty() ? null : findMedicationCode(medicationUrl);
    for (JsonNode contained : resource.path("contained")) {
      if (medicationUrl.equals("#" + contained.path("id").asText())) {
        code = contained.get("code");
      }
    }
    if (code != null) {
      resource.remove("medicationReference");
      resource.set("medicationCodeableConcept", code);
    }
  }

  /** An export may write a reference as an absolute URL, or with a version. */
  private @Nullable JsonNode findMedicationCode(String url) {
    return medicationCodesByUrl.getOrDefault(
        url, medicationCodesByUrl.get(new IdType(url).toUnqualifiedVersionless().getValue()));
  }

  private void resolvePatient(JsonNode reference) {
    String patientId = patientIdsByUrl.get(reference.path("reference").asText());
    if (patientId != null) {
      ((ObjectNode) reference).put("reference", "Patient/" + patientId);
    }
  }

  private static String getUrlId(String url) {
    return url.substring(Math.max(url.lastIndexOf('/'), url.lastIndexOf(':')) + 1);
  }
}
