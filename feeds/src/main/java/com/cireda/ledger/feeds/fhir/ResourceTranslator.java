package com.cireda.ledger.feeds.fhir;

import ca.uhn.fhir.context.FhirContext;
import ca.uhn.fhir.context.PerformanceOptionsEnum;
import ca.uhn.fhir.parser.DataFormatException;
import ca.uhn.fhir.parser.StrictErrorHandler;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.Translation;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.AllergyIntolerance;
import org.hl7.fhir.r4.model.Base;
import org.hl7.fhir.r4.model.Claim;
import org.hl7.fhir.r4.model.Condition;
import org.hl7.fhir.r4.model.DiagnosticReport;
import org.hl7.fhir.r4.model.DomainResource;
import org.hl7.fhir.r4.model.Encounter;
import org.hl7.fhir.r4.model.ExplanationOfBenefit;
import org.hl7.fhir.r4.model.Extension;
import org.hl7.fhir.r4.model.IdType;
import org.hl7.fhir.r4.model.MedicationDispense;
import org.hl7.fhir.r4.model.MedicationRequest;
import org.hl7.fhir.r4.model.MedicationStatement;
import org.hl7.fhir.r4.model.Patient;
import org.hl7.fhir.r4.model.Procedure;
import org.hl7.fhir.r4.model.Property;
import org.hl7.fhir.r4.model.Resource;
import org.hl7.fhir.r4.model.ResourceType;
import org.jspecify.annotations.Nullable;

/** Parses one resource with HAPI and dispatches on its type. */
final class ResourceTranslator {
  /** The patient id of a deletion, which names none. A higher revision moves a record by id. */
  private static final String DELETED_PATIENT_ID = "(deleted)";

  private static final Set<String> MODIFIER_NAMES = Set.of("modifierExtension", "implicitRules");
  private static final FhirContext CONTEXT = createContext();
  private static final Set<String> RESOURCE_TYPES =
      Arrays.stream(ResourceType.values()).map(Enum::name).collect(Collectors.toSet());
  private static final Map<String, Translator> TRANSLATORS =
      Map.ofEntries(
          bindTranslator(Patient.class, PatientResources::translatePatient),
          bindTranslator(
              org.hl7.fhir.r4.model.Observation.class, ClinicalResources::translateObservation),
          bindTranslator(Condition.class, ClinicalResources::translateCondition),
          bindTranslator(AllergyIntolerance.class, ClinicalResources::translateAllergy),
          bindTranslator(Encounter.class, ClinicalResources::translateEncounter),
          bindTranslator(Procedure.class, ClinicalResources::translateProcedure),
          bindTranslator(MedicationRequest.class, MedicationResources::translateRequest),
          bindTranslator(MedicationDispense.class, MedicationResources::translateDispense),
          bindTranslator(MedicationStatement.class, MedicationResources::translateStatement),
          bindTranslator(Claim.class, ClaimResources::translateClaim),
          bindTranslator(ExplanationOfBenefit.class, ClaimResources::translateClaim));

  private static final Translator DOCUMENT_TRANSLATOR =
      bindTranslator(DiagnosticReport.class, ClinicalResources::translateDocumentReport).getValue();

  /** From HL7 table 0074 and LOINC. */
  private static final Set<String> LABORATORY_CATEGORIES =
      Set.of("LAB", "CH", "HM", "MB", "LP29693-6");

  /** The observation types that a resource of each clinical type may state. */
  private static final Map<String, List<String>> FACT_TYPES =
      Map.ofEntries(
          Map.entry("Patient", List.of("encounter")),
          Map.entry("Observation", List.of("lab", "vital")),
          Map.entry("Condition", List.of("condition")),
          Map.entry("AllergyIntolerance", List.of("allergy")),
          Map.entry("Encounter", List.of("encounter")),
          Map.entry("Procedure", List.of("procedure")),
          Map.entry("MedicationRequest", List.of("medicationOrder")),
          Map.entry("MedicationDispense", List.of("medicationDispense")),
          Map.entry("MedicationStatement", List.of("medicationStatement")),
          Map.entry("MedicationAdministration", List.of("medicationStatement")),
          Map.entry("Claim", List.of("claim", "medicationDispense", "encounter")),
          Map.entry("ExplanationOfBenefit", List.of("claim", "medicationDispense", "encounter")));

  /** A resource contains one of these to name its patient, visit, prescription or claim. */
  private static final Set<String> CONTEXT_TYPES =
      Set.of("Patient", "Encounter", "MedicationRequest", "Claim", "ExplanationOfBenefit");

  /** What a quarantine item needs, read without HAPI because the resource may be invalid. */
  record Outline(
      String type, @Nullable String patientId, List<String> factTypes, boolean isDocument) {
    /** Its results have statuses of their own, which the source may not have changed. */
    private static boolean isWithdrawnReport(JsonNode resource) {
      return resource.path("resourceType").asText().equals("DiagnosticReport")
          && References.WITHDRAWN_STATUSES.contains(resource.path("status").asText())
          && !resource.path("result").isEmpty();
    }

    /** Whether a laboratory's report has its results only as a document or a conclusion. */
    private static boolean isDocumentReport(JsonNode resource) {
      return resource.path("resourceType").asText().equals("DiagnosticReport")
          && resource.path("result").isEmpty()
          && (resource.has("presentedForm") || resource.has("conclusion"))
          && resource.path("category").findValuesAsText("code").stream()
              .anyMatch(LABORATORY_CATEGORIES::contains);
    }

    static Outline of(JsonNode resource) {
      String type = resource.path("resourceType").asText();
      var patient =
          new IdType(
              type.equals("Patient")
                  ? "Patient/" + resource.path("id").asText()
                  : resource
                      .path(resource.has("patient") ? "patient" : "subject")
                      .path("reference")
                      .asText());
      return new Outline(
          type,
          "Patient".equals(patient.getResourceType()) && patient.hasIdPart()
              ? patient.getIdPart()
              : null,
          isWithdrawnReport(resource) || isDocumentReport(resource)
              ? List.of("lab", "vital")
              : FACT_TYPES.containsKey(type)
                  ? FACT_TYPES.get(type)
                  : resource
                      .path("contained")
                      .valueStream()
                      .map(contained -> contained.path("resourceType").asText())
                      .filter(contained -> !contained.equals("Patient"))
                      .flatMap(contained -> FACT_TYPES.getOrDefault(contained, List.of()).stream())
                      .toList(),
          isDocumentReport(resource));
    }
  }

  private interface Translator {
    void translate(String json, ResourceFacts.Origin origin, Translation translation);
  }

  private final boolean claimsSource;
  private final @Nullable Instant exportedAt;
  private final ZoneId zone;

  ResourceTranslator(boolean claimsSource, @Nullable Instant exportedAt, ZoneId zone) {
    this.zone = zone;
    this.exportedAt = exportedAt;
    this.claimsSource = claimsSource;
  }

  void translateResource(Outline outline, String json, boolean isPosted, Translation translation) {
    String type = outline.type();
    translation.setPartTypes(outline.factTypes());
    if (outline.patientId() != null) {
      translation.setSubjectId(outline.patientId());
    }
    if (!RESOURCE_TYPES.contains(type)) {
      throw new InvalidRecordException(
          type.isEmpty()
              ? "resourceType is missing"
              : "resourceType '" + type + "' is not in FHIR R4");
    }
    try {
      Translator translator = outline.isDocument() ? DOCUMENT_TRANSLATOR : TRANSLATORS.get(type);
      if (translator != null) {
        translator.translate(
            json, new ResourceFacts.Origin(exportedAt, isPosted, zone), translation);
      } else if (type.equals("Bundle")) {
        // A bundle gets here without entries; parsing tells an empty one from a malformed one.
        CONTEXT.newJsonParser().parseResource(json);
      } else if (!outline.factTypes().isEmpty()) {
        throw new InvalidRecordException(
            type
                + " is not read, but may state facts of type "
                + String.join(", ", outline.factTypes()));
      } else if (!type.equals("Medication")) {
        translation.addUnsupported(type);
      }
    } catch (DataFormatException | IllegalArgumentException e) {
      throw new InvalidRecordException(type + ": " + e.getMessage());
    }
  }

  void translateDeletion(JsonNode entry, Translation translation) {
    JsonNode request = entry.path("request");
    var id = new IdType(request.path("url").asText());
    if (!request.path("method").asText().equals("DELETE")
        || !id.hasResourceType()
        || !id.hasIdPart()
        || request.path("url").asText().contains("?")) {
      throw new InvalidRecordException(
          "the entry has neither a resource nor a DELETE request for TYPE/ID");
    }
    String type = id.getResourceType();
    boolean mayBeDocument = type.equals("DiagnosticReport") && !claimsSource;
    if (!(TRANSLATORS.containsKey(type) || mayBeDocument) || type.equals("Patient")) {
      translation.addUnsupported(type + " (deleted)");
      return;
    }
    if (claimsSource || type.equals("Claim") || type.equals("ExplanationOfBenefit")) {
      throw new InvalidRecordException(
          "the deletion of "
              + id
              + " names no patient; replay it as the resource with status entered-in-error");
    }
    Instant deletedAt = readDeletionTime(entry.path("response").path("lastModified"));
    String recordId = type + "/" + id.getIdPart();
    translation.addObservation(startDeletion(recordId, deletedAt, translation).build());
    if (type.equals("Observation")) {
      translation.addObservation(
          startDeletion(recordId + "#", deletedAt, translation).prefix().build());
    }
  }

  private @Nullable Instant readDeletionTime(JsonNode lastModified) {
    try {
      return lastModified.isMissingNode() ? exportedAt : Instant.parse(lastModified.asText());
    } catch (DateTimeParseException e) {
      throw new InvalidRecordException(
          "response.lastModified " + lastModified + " is not a time with a UTC offset");
    }
  }

  /** A deletion without a time follows the version that the ledger has. */
  private Observation.Builder startDeletion(
      String recordId, @Nullable Instant deletedAt, Translation translation) {
    String time =
        deletedAt == null
            ? null
            : translation.requirePast(deletedAt.toString(), "the time of the deletion");
    return Observation.builder(
            DELETED_PATIENT_ID,
            recordId,
            deletedAt == null
                ? 0
                : ResourceFacts.Stage.RETRACTED.toRevision(deletedAt.toEpochMilli()))
        .status("retracted")
        .tie(
            deletedAt == null
                ? new Observation.Tie(0, ResourceFacts.FINAL_REVISION, "arrival")
                : null)
        .order(
            exportedAt == null || exportedAt.equals(deletedAt)
                ? new Observation.Order(0, ResourceFacts.FINAL_REVISION, null, null, null, time)
                // Its own time orders it like a version's, and its export's may contradict that.
                : new Observation.Order(0, 0, null, true, null, exportedAt.toString()))
        .namespace(translation.getNamespace());
  }

  private static <T extends Resource> Map.Entry<String, Translator> bindTranslator(
      Class<T> type, BiConsumer<T, Translation> translator) {
    return Map.entry(
        type.getSimpleName(),
        (json, origin, translation) -> {
          T resource = CONTEXT.newJsonParser().parseResource(type, json);
          resource.setUserData(ResourceFacts.Origin.KEY, origin);
          checkNoModifiers(resource);
          if (Stream.concat(
                  resource.getMeta().getSecurity().stream(), resource.getMeta().getTag().stream())
              .anyMatch(label -> "HTEST".equals(label.getCode()))) {
            throw new InvalidRecordException(
                "the label HTEST marks test data, which is not loaded");
          }
          if (!EmptyLists.translateIfEmpty(resource, translation)) {
            translator.accept(resource, translation);
          }
          reportContained(resource, translation);
        });
  }

  /** A contained resource has no id or version of its own, so it cannot be a record. */
  private static void reportContained(Resource resource, Translation translation) {
    if (!(resource instanceof DomainResource outer) || isEnteredInError(resource)) {
      return;
    }
    for (Resource contained : outer.getContained()) {
      String type = contained.fhirType();
      if (FACT_TYPES.containsKey(type)
          && !CONTEXT_TYPES.contains(type)
          && !isEnteredInError(contained)) {
        translation.setPartTypes(FACT_TYPES.get(type));
        translation.addError(
            "the contained %s '%s' is not read; send it as a resource of its own"
                .formatted(type, contained.getIdElement().getIdPart()));
      }
    }
  }

  private static boolean isEnteredInError(Resource resource) {
    Property status = resource.getNamedProperty("status");
    return status != null
        && status.getValues().stream()
            .anyMatch(value -> "entered-in-error".equals(value.primitiveValue()));
  }

  /** FHIR forbids reading past an unknown modifier, which may negate the element that has it. */
  private static void checkNoModifiers(Base element) {
    for (Property property : element.children()) {
      for (Base child : property.getValues()) {
        if (MODIFIER_NAMES.contains(property.getName()) && !child.isEmpty()) {
          throw new InvalidRecordException(
              "%s has the unknown %s '%s', which may change its meaning"
                  .formatted(
                      element.fhirType(),
                      property.getName(),
                      child instanceof Extension extension
                          ? extension.getUrl()
                          : child.primitiveValue()));
        }
        checkNoModifiers(child);
      }
    }
  }

  /** Parsing is strict, because a misspelled element would otherwise drop a value silently. */
  private static FhirContext createContext() {
    FhirContext context = FhirContext.forR4();
    context.setPerformanceOptions(PerformanceOptionsEnum.DEFERRED_MODEL_SCANNING);
    context.setParserErrorHandler(
        new StrictErrorHandler() {
          @Override
          public void unknownReference(IParseLocation location, String reference) {
            // A reference that a translation needs is checked there.
          }
        });
    return context;
  }
}
