package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.feeds.fhir.BulkManifest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the Bulk Data manifests of an import promise about their source.
 *
 * @param time through when the source is complete, or null
 * @param notes why a manifest promises nothing
 */
public record ExportWatermark(@Nullable Instant time, List<String> notes) {
  /** The parameters that are checked, or that leave nothing out. */
  private static final Set<String> KNOWN_PARAMETERS =
      Set.of(
          "_since",
          "_type",
          "_outputFormat",
          "includeAssociatedData",
          "organizeOutputBy",
          "allowPartialManifests");

  /**
   * Each server's exports must continue from {@code current}; the server that is furthest behind
   * decides.
   */
  public static ExportWatermark of(ImportPlan plan, Source source, Instant current) {
    List<String> notes = new ArrayList<>();
    Map<String, Instant> timesByServer = new HashMap<>();
    plan.manifests().entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.comparing(BulkManifest::transactionTime)))
        .forEachOrdered(entry -> {
          BulkManifest manifest = entry.getValue();
          Instant previous =
              timesByServer.put(String.valueOf(manifest.baseUrl()), manifest.transactionTime());
          Optional.ofNullable(manifest.incompleteReason())
              .or(() ->
                  findGap(
                      manifest,
                      source,
                      previous != null && previous.isAfter(current) ? previous : current))
              .ifPresent(reason ->
                  notes.add(
                      entry.getKey()
                          + ": transactionTime is not used as the watermark, because "
                          + reason
                          + "; if the source is complete, pass --watermark"));
        });
    return new ExportWatermark(
        notes.isEmpty()
            ? timesByServer.values().stream().min(Comparator.naturalOrder()).orElse(null)
            : null,
        notes);
  }

  private static Optional<String> findGap(
      BulkManifest manifest, Source source, Instant completeThrough) {
    var request = new QueryStringDecoder(manifest.request().replace("+", "%2B"));
    if (request.path().matches(".*/Group/(?!all/)[^/]+/[^/]+")) {
      return Optional.of("the export has only one group of patients");
    }
    Map<String, List<String>> parameters = request.parameters();
    // A manifest has the parameters of a GET request, but not those of a POST.
    if (parameters.isEmpty() && !Boolean.TRUE.equals(source.completeExports())) {
      return Optional.of(
          "a request without parameters may have been a POST with filters, and the source's completeExports (--complete-exports) is not set");
    }
    for (String name : parameters.keySet()) {
      if (!KNOWN_PARAMETERS.contains(name)) {
        return Optional.of("the export is filtered by " + name);
      }
    }
    List<String> types = parameters.get("_type");
    if (types != null
        && !List.of(String.join(",", types).split("\\W+"))
            .containsAll(listRequiredTypes(source.kind()))) {
      return Optional.of("_type does not have all of " + listRequiredTypes(source.kind()));
    }
    return parameters.getOrDefault("_since", List.of()).stream()
        .filter(since -> !isAtOrBefore(since, completeThrough))
        .findFirst()
        .map(since -> "the source's watermark has not reached _since, " + since);
  }

  private static boolean isAtOrBefore(String time, Instant limit) {
    try {
      return !OffsetDateTime.parse(time).toInstant().isAfter(limit);
    } catch (DateTimeParseException _) {
      return false;
    }
  }

  /** Returns the resource types whose absence rules conclude from a source's watermark. */
  private static List<String> listRequiredTypes(String sourceKind) {
    return switch (sourceKind) {
      case "lab", "home" -> List.of("Observation");
      case "claims" -> List.of("ExplanationOfBenefit");
      case "adt" -> List.of("Encounter");
      case "pharmacy" -> List.of("AllergyIntolerance", "MedicationDispense");
      default ->
          List.of(
              "AllergyIntolerance",
              "Condition",
              "Encounter",
              "MedicationRequest",
              "MedicationStatement",
              "Observation",
              "Procedure");
    };
  }
}
