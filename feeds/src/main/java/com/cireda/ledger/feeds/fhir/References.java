package com.cireda.ledger.feeds.fhir;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.hl7.fhir.r4.model.IdType;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the references that a translation follows by rewriting the resource, so that a
 * quarantined resource can be replayed without its bundle.
 */
public final class References {
  private final Map<String, String> patientIdsByUrl = new HashMap<>();
  private final Map<String, JsonNode> medicationCodesByUrl = new HashMap<>();

  private final Set<String> baseUrls = new HashSet<>();

  /** Declares that absolute references under {@code baseUrl} name this source's own resources. */
  public References addBaseUrl(@Nullable String baseUrl) {
    if (baseUrl != null) {
      baseUrls.add(baseUrl.replaceFirst("/$", ""));
    }
    return this;
  }

  void addEntry(JsonNode entry) {
    JsonNode resource = entry.path("resource");
    String fullUrl = entry.path("fullUrl").asText();
    String id = resource.path("id").asText(getUrlId(fullUrl));
    switch (resource.path("resourceType").asText()) {
      case "Patient" -> {
        if (!fullUrl.isEmpty()) {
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
    resolvePatient(resource.path("subject"), fullUrl);
    resolvePatient(resource.path("patient"), fullUrl);
    resource.path("link").forEach(link -> resolvePatient(link.path("other"), fullUrl));
    String medicationUrl = resource.path("medicationReference").path("reference").asText();
    JsonNode code =
        medicationUrl.isEmpty()
            ? null
            : medicationCodesByUrl.get(toLocalUrl(medicationUrl, fullUrl));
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

  /** Drops the version, and the base of this source's own server. */
  private String toLocalUrl(String url, String fullUrl) {
    var id = new IdType(url);
    if (!id.hasResourceType() || !id.hasIdPart()) {
      return url;
    }
    boolean isLocal =
        !id.hasBaseUrl()
            || baseUrls.contains(id.getBaseUrl())
            || id.getBaseUrl().equals(new IdType(fullUrl).getBaseUrl());
    return (isLocal ? id.toUnqualifiedVersionless() : id.toVersionless()).getValue();
  }

  private void resolvePatient(JsonNode reference, String fullUrl) {
    if (reference instanceof ObjectNode object && object.path("reference").isTextual()) {
      String url = toLocalUrl(object.get("reference").asText(), fullUrl);
      object.put(
          "reference",
          patientIdsByUrl.containsKey(url) ? "Patient/" + patientIdsByUrl.get(url) : url);
    }
  }

  private static String getUrlId(String url) {
    return url.substring(Math.max(url.lastIndexOf('/'), url.lastIndexOf(':')) + 1);
  }
}
