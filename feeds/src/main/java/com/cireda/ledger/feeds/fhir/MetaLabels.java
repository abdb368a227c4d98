package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.feeds.SecurityLabels;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.hl7.fhir.r4.model.Resource;

/** Reads the security labels in the {@code meta} of a resource. */
final class MetaLabels {
  /** The labels of these systems state integrity, provenance or a purpose of use. */
  private static final Pattern OTHER_SYSTEM =
      Pattern.compile("v3[-/](ObservationValue|ActReason)$");

  private MetaLabels() {}

  static List<String> listLabels(Resource resource) {
    return SecurityLabels.selectLabels(
        resource.getMeta().getSecurity().stream()
            .filter(label -> isConfidentiality(Objects.toString(label.getSystem(), "")))
            .map(label ->
                Objects.toString(label.getCode(), Objects.toString(label.getDisplay(), ""))));
  }

  /** Returns the codings of the labels of {@code resource}, which need not be valid. */
  static ArrayNode selectCodings(JsonNode resource) {
    ArrayNode codings = FhirReader.MAPPER.createArrayNode();
    for (JsonNode label : resource.path("meta").path("security")) {
      if (isConfidentiality(label.path("system").asText())
          && SecurityLabels.isRestriction(label.path("code").asText())) {
        codings.add(label);
      }
    }
    return codings;
  }

  /** Adds the {@code codings} that {@code resource} lacks, unless its {@code meta} is malformed. */
  static void addCodings(ObjectNode resource, JsonNode codings) {
    JsonNode meta = resource.path("meta");
    if ((meta.isMissingNode() || meta.isObject())
        && (!meta.has("security") || meta.get("security").isArray())) {
      for (JsonNode coding : codings) {
        ArrayNode labels = resource.withObjectProperty("meta").withArrayProperty("security");
        if (!Iterables.contains(labels, coding)) {
          labels.add(coding);
        }
      }
    }
  }

  private static boolean isConfidentiality(String system) {
    return !OTHER_SYSTEM.matcher(system).find();
  }
}
