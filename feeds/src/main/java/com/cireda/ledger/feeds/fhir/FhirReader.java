package com.cireda.ledger.feeds.fhir;

import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.feeds.FeedReader;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.Translation;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Instant;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.hl7.fhir.r4.model.IdType;
import org.jspecify.annotations.Nullable;

/** Splits bundles and NDJSON into resources. HAPI reads a bundle whole, so Jackson streams it. */
public final class FhirReader implements FeedReader {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .build();

  /** Receives bundle entries; a resource outside a bundle is wrapped in one. */
  private interface EntryConsumer {
    void accept(long line, JsonNode entry);
  }

  private final References references;
  private final boolean lineDelimited;
  private final ResourceTranslator translator;

  /**
   * @param references shared by the files of one import
   * @param claimsSource whether the source is of kind claims, whose records cannot be found by id
   * @param exportedAt the transactionTime of the manifest that lists the file, or null
   */
  public FhirReader(
      References references,
      boolean lineDelimited,
      boolean claimsSource,
      @Nullable Instant exportedAt) {
    this.references = references;
    this.lineDelimited = lineDelimited;
    translator = new ResourceTranslator(claimsSource, exportedAt);
  }

  /** Also collects the URLs and medications that other resources may refer to. */
  @Override
  public void readPatients(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    readEntries(
        text,
        line ->
            line.contains("\"Medication\"")
                || line.contains("\"fullUrl\"")
                || line.contains("\"Patient\""),
        (line, entry) -> {
          references.addEntry(entry);
          if (entry.path("resource").path("resourceType").asText().equals("Patient")) {
            consumer.accept(createRecord(line, entry));
          }
        },
        _ -> {});
  }

  @Override
  public void readRecords(BufferedReader text, Consumer<FeedRecord> consumer) throws IOException {
    readEntries(
        text, _ -> true, (line, entry) -> consumer.accept(createRecord(line, entry)), consumer);
  }

  private FeedRecord createRecord(long line, JsonNode entry) {
    if (entry.path("resource") instanceof ObjectNode resource) {
      references.resolveReferences(resource, entry.path("fullUrl").asText());
      var outline = ResourceTranslator.Outline.of(resource);
      String json = resource.toString();
      return FeedRecord.of(
          line,
          json,
          translation ->
              translator.translateResource(
                  outline, json, addNamespace(translation, entry, "implied")));
    }
    ObjectNode bundle = MAPPER.createObjectNode().put("resourceType", "Bundle");
    bundle.putArray("entry").add(entry);
    return FeedRecord.of(
        line,
        bundle.toString(),
        translation ->
            translator.translateDeletion(
                entry.path("request"), addNamespace(translation, entry, "hint")));
  }

  /** Two servers may give their resources the same ids. */
  private static Translation addNamespace(Translation translation, JsonNode entry, String match) {
    String baseUrl = new IdType(entry.path("fullUrl").asText()).getBaseUrl();
    if (baseUrl != null && baseUrl.startsWith("http")) {
      translation.setNamespace(new Observation.Namespace(baseUrl, match));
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
      try (JsonParser parser = MAPPER.createParser(text)) {
        readDocuments(parser, entries);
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
        try (JsonParser parser = MAPPER.createParser(line)) {
          readDocuments(parser, (_, entry) -> entries.accept(lineNumber, entry));
        } catch (JsonProcessingException e) {
          invalidLines.accept(FeedRecord.ofInvalid(lineNumber, line, describeError(e)));
        }
      }
    }
  }

  private static String describeError(JsonProcessingException error) {
    return "not FHIR JSON: " + error.getOriginalMessage();
  }

  private static void readDocuments(JsonParser parser, EntryConsumer entries) throws IOException {
    while (parser.nextToken() != null) {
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
          hasEntries = true;
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            emitEntry(parser.currentTokenLocation().getLineNr(), MAPPER.readTree(parser), entries);
          }
        } else {
          document.set(field, MAPPER.readTree(parser));
        }
      }
      if (!hasEntries) {
        entries.accept(line, MAPPER.createObjectNode().set("resource", document));
      }
    }
  }

  private static void emitEntry(long line, JsonNode entry, EntryConsumer entries) {
    JsonNode resource = entry.path("resource");
    if (resource.path("resourceType").asText().equals("Bundle")
        && resource.path("entry").isArray()) {
      resource.path("entry").forEach(nested -> emitEntry(line, nested, entries));
    } else {
      entries.accept(line, entry);
    }
  }
}
