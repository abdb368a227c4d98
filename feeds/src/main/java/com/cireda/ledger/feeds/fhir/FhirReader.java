package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Instruction;
import com.cireda.ledger.feeds.InvalidRecordException;
import com.cireda.ledger.feeds.RecordVersion;
import com.cireda.ledger.feeds.Translation;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hl7.fhir.r4.model.IdType;
import org.jspecify.annotations.Nullable;

/** Splits bundles and NDJSON into resources. HAPI reads a bundle whole, so Jackson streams it. */
public final class FhirReader implements FeedReader {
  /** The content of such a record lacks the label, so it must not be replayed unchanged. */
  public static final String TEST_BUNDLE_CAUSE =
      "the label HTEST marks its bundle as test data, which is not loaded";

  /** What the default heap can copy a few times. */
  private static final int STRING_LENGTH_MAX = 48_000_000;

  static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxStringLength(STRING_LENGTH_MAX).build())
                  .build())
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  private static final Pattern PATIENT_REFERENCE =
      Pattern.compile("Patient\\\\?/([^\"/\\\\]{1,128})[\"/]");

  private static final int NAMESPACE_LENGTH_MAX = 256;

  /** Receives bundle entries; a resource outside a bundle is wrapped in one. */
  private interface EntryConsumer {
    void accept(long line, JsonNode entry, List<String> bundleIds);
  }

  private final References references;
  private final boolean lineDelimited;
  private final ResourceTranslator translator;

  /**
   * @param references shared by the files of one import
   * @param claimsSource whether the source is of kind claims, whose records cannot be found by id
   * @param exportedAt the transactionTime of the manifest that lists the file, or null
   * @param zone the source's time zone, or null for UTC
   */
  public FhirReader(
      References references,
      boolean lineDelimited,
      boolean claimsSource,
      @Nullable Instant exportedAt,
      @Nullable ZoneId zone) {
    this.references = references;
    this.lineDelimited = lineDelimited;
    translator =
        new ResourceTranslator(claimsSource, exportedAt, zone == null ? ZoneOffset.UTC : zone);
  }

  /** Also collects the URLs and medications that other resources may refer to. */
  @Override
  public void readPatients(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    readEntries(
        text,
        line ->
            line.contains("\"Medication\"")
                || line.contains("\"fullUrl\"")
                || line.contains("\"Patient\"")
                || References.WITHDRAWN_STATUSES.stream().anyMatch(line::contains)
                || line.contains("\"security\"")
                || line.contains("HTEST"),
        (line, entry, bundleIds) -> {
          references.addEntry(entry, bundleIds);
          if (entry.path("resource").path("resourceType").asText().equals("Patient")) {
            consumer.accept(createRecord(line, entry, bundleIds));
          }
        },
        _ -> {});
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    readEntries(
        text,
        _ -> true,
        (line, entry, bundleIds) -> consumer.accept(createRecord(line, entry, bundleIds)),
        consumer);
  }

  private FeedRecord createRecord(long line, JsonNode entry, List<String> bundleIds) {
    FeedRecord record = createEntryRecord(line, entry, bundleIds);
    return references.isTestData(bundleIds) ? record.withRefusal(TEST_BUNDLE_CAUSE) : record;
  }

  private FeedRecord createEntryRecord(long line, JsonNode entry, List<String> bundleIds) {
    String server = references.getServer(entry);
    if (entry.path("resource") instanceof ObjectNode resource) {
      try {
        references.resolveReferences(resource, entry, bundleIds);
      } catch (InvalidRecordException e) {
        return createResourceRecord(line, resource, server, isPosted(entry))
            .withRefusal(e.getMessage());
      }
      return createResourceRecord(line, resource, server, isPosted(entry));
    }
    references.addDeletion(entry);
    ObjectNode bundle = MAPPER.createObjectNode().put("resourceType", "Bundle");
    bundle.putArray("entry").add(entry);
    return FeedRecord.of(
        line,
        bundle.toString(),
        translation -> {
          addNamespace(translation, server, "strict");
          setVersion(
              translation,
              String.valueOf(
                  new IdType(entry.path("request").path("url").asText())
                      .toUnqualifiedVersionless()
                      .getValue()),
              entry.path("response").has("lastModified"),
              false);
          translator.translateDeletion(entry, translation);
        });
  }

  /** A server ignores the id of a posted resource, but one that is its entry's UUID is unique. */
  private static boolean isPosted(JsonNode entry) {
    return entry.path("request").path("method").asText().equals("POST")
        && !entry.has("response")
        && !entry
            .path("fullUrl")
            .asText()
            .equals("urn:uuid:" + entry.path("resource").path("id").asText());
  }

  private FeedRecord createResourceRecord(
      long line, ObjectNode resource, String server, boolean isPosted) {
    var outline = ResourceTranslator.Outline.of(resource);
    String json = resource.toString();
    String recordId = outline.type() + "/" + resource.path("id").asText();
    boolean hasTime = resource.path("meta").has("lastUpdated") || resource.has("issued");
    boolean hasCounter = Ints.tryParse(resource.path("meta").path("versionId").asText()) != null;
    boolean isPatient = outline.type().equals("Patient");
    List<String> possiblePatientIds = references.listPossiblePatients(resource);
    return new FeedRecord(
        line,
        json.length(),
        () -> isPosted ? formatPost(json) : json,
        translation -> {
          addNamespace(translation, server, "implied");
          for (String patientId : possiblePatientIds) {
            translation.addPossiblePatient(patientId);
            translation.markUnknownPatients();
          }
          if (!isPosted) {
            translation.addCorrectedRecord(recordId, translation.getNamespace());
            setVersion(translation, recordId, hasTime, hasCounter);
          }
          try {
            translator.translateResource(outline, json, isPosted, translation);
          } catch (InvalidRecordException e) {
            if (isPatient && translation.getInstructions().isEmpty()) {
              addDemographics((ObjectNode) References.parseJson(json), translation);
            }
            throw e;
          }
        },
        isPatient);
  }

  private static void setVersion(
      Translation translation, String recordId, boolean hasTime, boolean hasCounter) {
    Observation.Namespace namespace = translation.getNamespace();
    translation.setVersion(
        new RecordVersion(
            recordId, namespace == null ? "" : namespace.name(), hasTime, hasCounter));
  }

  private static String formatPost(String resource) {
    return "{\"resourceType\":\"Bundle\",\"entry\":[{\"request\":{\"method\":\"POST\"},\"resource\":"
        + resource
        + "}]}";
  }

  /** An invalid Patient is still compared with its member, if its demographics are readable. */
  private void addDemographics(ObjectNode patient, Translation translation) {
    int fieldCount = patient.size();
    patient.retain(
        "resourceType", "id", "meta", "modifierExtension", "name", "birthDate", "gender");
    if (patient.size() < fieldCount) {
      for (Instruction instruction :
          createResourceRecord(1, patient, "", false).translate().getInstructions()) {
        if (instruction instanceof Instruction.Patient(var stated)) {
          translation.addInstruction(
              new Instruction.Patient(
                  PatientStatement.of(
                      stated.toNumber(),
                      "reference",
                      new Observation.Patient(stated.name(), stated.birthDate(), stated.sex()))));
        }
      }
    }
  }

  /** A line that is not JSON names each patient whose reference is intact. */
  private static FeedRecord createInvalidRecord(long line, String text, String cause) {
    return FeedRecord.of(
        line,
        text,
        translation -> {
          PATIENT_REFERENCE
              .matcher(text)
              .results()
              .forEach(reference -> translation.addPossiblePatient(reference.group(1)));
          translation.markUnknownPatients();
          translation.addError(cause);
        });
  }

  /** Whether {@code line} is well-formed, which a truncated resource never is. */
  public static boolean isJson(String line) {
    try {
      MAPPER.readTree(line);
      return true;
    } catch (JsonProcessingException _) {
      return false;
    }
  }

  /** Two servers may give their resources the same ids. */
  private static Translation addNamespace(Translation translation, String server, String match) {
    if (!server.isEmpty()) {
      translation.setNamespace(
          new Observation.Namespace(
              server.length() <= NAMESPACE_LENGTH_MAX
                  ? server
                  : Hashing.sha256().hashString(server, StandardCharsets.UTF_8).toString(),
              match));
    }
    return translation;
  }

  private void readEntries(
      BufferedReader text,
      Predicate<String> lineFilter,
      EntryConsumer entries,
      Consumer<FeedRecord> invalidLines)
      throws IOException {
    if (!lineDelimited) {
      try (JsonParser parser = new AttachmentFilter(MAPPER.createParser(text))) {
        readDocuments(parser, 0, entries);
      } catch (JsonProcessingException e) {
        throw new IOException(
            (e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ")
                + describeError(e),
            e);
      }
      return;
    }
    long lineCount = 0;
    for (String line = text.readLine(); line != null; line = text.readLine()) {
      long lineNumber = ++lineCount;
      if (lineFilter.test(line)) {
        try (JsonParser parser = new AttachmentFilter(MAPPER.createParser(line))) {
          readDocuments(
              parser,
              lineNumber,
              (_, entry, bundleIds) -> entries.accept(lineNumber, entry, bundleIds));
        } catch (JsonProcessingException e) {
          invalidLines.accept(createInvalidRecord(lineNumber, line, describeError(e)));
        }
      }
    }
  }

  private static String describeError(JsonProcessingException error) {
    return "not FHIR JSON: " + error.getOriginalMessage();
  }

  private void readDocuments(JsonParser parser, long textIndex, EntryConsumer entries)
      throws IOException {
    for (long documentIndex = 0; parser.nextToken() != null; documentIndex++) {
      if (!parser.isExpectedStartObjectToken()) {
        throw new JsonParseException(parser, "expected an object with a resourceType");
      }
      long line = parser.currentTokenLocation().getLineNr();
      ObjectNode document = MAPPER.createObjectNode();
      boolean hasEntries = false;
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.START_ARRAY
            && field.equals("entry")
            && document.path("resourceType").asText("Bundle").equals("Bundle")) {
          List<String> bundleIds = List.of(textIndex + "." + documentIndex);
          for (long index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
            hasEntries = true;
            emitEntry(
                parser.currentTokenLocation().getLineNr(),
                MAPPER.readTree(parser),
                bundleIds,
                index,
                entries);
          }
        } else {
          document.set(field, MAPPER.readTree(parser));
          if (field.equals("meta")
              && document.path("resourceType").asText("Bundle").equals("Bundle")) {
            addLabels(document, textIndex + "." + documentIndex);
          }
        }
      }
      references.addDocument(document);
      if (!hasEntries) {
        entries.accept(line, MAPPER.createObjectNode().set("resource", document), List.of());
      }
    }
  }

  private void addLabels(JsonNode bundle, String bundleId) {
    references.addBundleLabels(bundle, bundleId);
    if (bundle.path("meta").findValuesAsText("code").contains("HTEST")) {
      references.addTestBundle(bundleId);
    }
  }

  private void emitEntry(
      long line, JsonNode entry, List<String> bundleIds, long entryIndex, EntryConsumer entries) {
    JsonNode resource = entry.path("resource");
    references.addDocument(resource);
    if (resource.path("resourceType").asText().equals("Bundle")
        && resource.path("entry").isArray()) {
      List<String> nestedIds =
          Stream.concat(Stream.of(bundleIds.getFirst() + "." + entryIndex), bundleIds.stream())
              .toList();
      addLabels(resource, nestedIds.getFirst());
      for (int index = 0; index < resource.path("entry").size(); index++) {
        emitEntry(line, resource.path("entry").get(index), nestedIds, index, entries);
      }
    } else {
      entries.accept(line, entry, bundleIds);
    }
  }
}
