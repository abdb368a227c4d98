package com.cireda.ledger.feeds.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.cireda.ledger.client.api.Json;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.PatientStatement;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.feeds.FeedRecord;
import com.cireda.ledger.feeds.TextEnd;
import com.cireda.ledger.feeds.TextFiles;
import com.cireda.ledger.feeds.Translation;
import com.cireda.ledger.feeds.fhir.FhirReader;
import com.cireda.ledger.feeds.fhir.References;
import com.cireda.ledger.feeds.hl7.Hl7Reader;
import com.cireda.ledger.feeds.hl7.MllpFrames;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.base.Suppliers;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits short texts one at a time: MLLP frames and quarantined records. Thread-safe. */
public final class TextLoader {
  private final SourceSession session;
  private final ReadOptions options;

  /** Read before the first replay, so that the earlier ones of this loader count as in order. */
  private final Supplier<Instant> replayedAt;

  private final Supplier<Map<String, Instant>> quarantineTimes;

  public TextLoader(SourceSession session, ReadOptions options) {
    this.session = session;
    this.options = options;
    replayedAt =
        Suppliers.memoize(() -> Instant.parse(session.getStatus().required("asOf").asText()));
    quarantineTimes = Suppliers.memoize(session::readQuarantineTimes);
  }

  /** Saves or quarantines a frame and returns the causes of quarantine. */
  public List<String> commitFrame(byte[] frame, Consumer<LoadCounts> onCommitted) {
    // The source's time zone may change while a listener runs.
    var loader = new TextLoader(session.refreshSource(), options);
    var counts = new LoadCounts();
    List<QuarantineItem> quarantined = loader.saveFrame(frame, counts);
    onCommitted.accept(counts);
    return Stream.concat(
            quarantined.stream().map(QuarantineItem::cause),
            Stream.ofNullable(counts.firstClusterCause))
        .toList();
  }

  private List<QuarantineItem> saveFrame(byte[] frame, LoadCounts counts) {
    // ISO 8859-1 keeps every byte.
    String text = new String(frame, ISO_8859_1);
    var reader = new Hl7Reader(session.getZone(), false);
    FeedRecord record;
    if (MllpFrames.isIncomplete(text)) {
      record =
          reader
              .createUnreadRecord(1, text.substring(1))
              .markTruncated("the frame has no end mark or exceeds 16 MiB, so it");
    } else {
      String cause;
      try {
        List<QuarantineItem> quarantined =
            commitItems(readItems("mllp", null, Format.HL7V2, frame, options), counts);
        counts.findWatermark().ifPresent(session.feed()::sendWatermark);
        return quarantined;
      } catch (IOException e) {
        cause = TextFiles.describeFailure(e, options.getCharset(Format.HL7V2));
      } catch (ApiException e) {
        // A resend would fail again, and block the messages behind it.
        if (!SourceSession.isRefusal(e) && e.getStatus() != 500) {
          throw e;
        }
        cause = "refused by the cluster: " + e.getMessage();
      }
      record = reader.createUnreadRecord(1, text).withRefusal(cause);
    }
    return commitItems(List.of(LoadItem.translateRecord("mllp", Format.HL7V2, record)), counts);
  }

  /**
   * Loads a quarantined record, or {@code correction} in its place, and resolves the item, which
   * happens only after the facts are saved. Returns the causes for which it stays open, if any.
   */
  public List<String> replayItem(QuarantineItem item, byte @Nullable [] correction) {
    if ("observation".equals(item.format())) {
      return replayObservation(item, correction);
    }
    Optional<Format> format = Format.findByName(item.format());
    if (format.isEmpty()) {
      return List.of("the item has no FHIR, HL7 v2 or CSV content: " + item.cause());
    }
    if (correction == null && item.cause().contains(FhirReader.TEST_BUNDLE_CAUSE)) {
      return List.of(item.cause());
    }
    if (correction == null && item.cause().contains(Translation.TRUNCATION_MARK)) {
      return List.of(
          "the record "
              + Translation.TRUNCATION_MARK
              + "; replay it whole with --file, or import the complete file and resolve the item");
    }
    List<LoadItem> items;
    try {
      items =
          correction == null
              ? readItems(
                  item.file(),
                  item.namespace(),
                  format.get(),
                  item.content().getBytes(StandardCharsets.UTF_8),
                  options.withEncoding(StandardCharsets.UTF_8))
              : readItems(item.file(), item.namespace(), format.get(), correction, options);
    } catch (IOException e) {
      return List.of(TextFiles.describeFailure(e, options.getCharset(format.get())));
    }
    List<String> errors =
        items.stream().flatMap(read -> read.translation().getErrors().stream()).toList();
    if (!errors.isEmpty()) {
      return errors;
    }
    var arrivalOrder = new ArrivalOrder(session, true);
    try {
      if (items.stream().anyMatch(read -> arrivalOrder.isOutdated(item, read))) {
        return List.of(
            "another version may have been loaded after this one arrived, and neither meta.lastUpdated nor versionId orders them; import the current version if it differs, then resolve the item");
      }
    } catch (ApiException e) {
      if (!SourceSession.isRefusal(e)) {
        throw e;
      }
      return List.of("the stored version cannot be read: " + e.getMessage());
    }
    items.replaceAll(read -> markReplayed(read, item.quarantineId()));
    List<QuarantineItem> quarantined = commitItems(items, new LoadCounts());
    if (quarantined.isEmpty()) {
      items.forEach(read -> arrivalOrder.recordReplay(item, read));
      session
          .feed()
          .sendBatch(new ObservationBatch(List.of(), null, null, List.of(item.quarantineId())));
    }
    return quarantined.stream().map(QuarantineItem::cause).toList();
  }

  private LoadItem markReplayed(LoadItem item, String quarantineId) {
    Instant end = replayedAt.get();
    Instant start = quarantineTimes.get().getOrDefault(quarantineId, Instant.EPOCH);
    return LoadItem.translateRecord(
        item.file(),
        item.format(),
        item.record()
            .withTranslator(
                item.record()
                    .translator()
                    .andThen(translation ->
                        translation
                            .getObservations()
                            .replaceAll(fact -> fact.withReplay(start, end)))));
  }

  /** Replays a row that the cluster quarantined for its demographics. */
  private List<String> replayObservation(QuarantineItem item, byte @Nullable [] correction) {
    Observation row;
    try {
      row =
          Json.MAPPER
              .readerFor(Observation.class)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(
                  correction == null
                      ? item.content().getBytes(StandardCharsets.UTF_8)
                      : correction);
    } catch (IOException e) {
      return List.of("the content is not an observation: " + e.getMessage());
    }
    Observation.Patient patient = row.patient();
    if (patient != null) {
      String cause =
          session
              .getPatientClient(options)
              .registerPatients(
                  List.of(
                      PatientStatement.of(
                          new PatientStatement.PatientNumber(row.patientId(), null),
                          "reference",
                          patient)),
                  options.enroll(),
                  options.confirmPatient())
              .getFirst()
              .cause();
      if (cause != null) {
        return List.of(cause);
      }
    }
    session
        .feed()
        .sendBatch(new ObservationBatch(List.of(row), null, null, List.of(item.quarantineId())));
    return List.of();
  }

  private List<LoadItem> readItems(
      String file,
      @Nullable String namespace,
      Format format,
      byte[] content,
      ReadOptions contentOptions)
      throws IOException {
    List<LoadItem> items = new ArrayList<>();
    contentOptions
        .createReader(
            new ImportPlan.InputFile(Path.of(""), format, false, null),
            session,
            new References().addBaseUrl(namespace),
            TextEnd.COMPLETE)
        .readRecords(
            TextFiles.openText(
                new ByteArrayInputStream(content), contentOptions.getCharset(format)),
            record -> items.add(LoadItem.translateRecord(file, format, record)));
    if (items.isEmpty()) {
      throw new IOException("there is no record to load");
    }
    return items;
  }

  private List<QuarantineItem> commitItems(List<LoadItem> items, LoadCounts counts) {
    List<QuarantineItem> quarantined = new ArrayList<>();
    String inputId = UUID.randomUUID().toString();
    var loader =
        new Loader(
            session,
            options,
            inputId,
            inputId,
            counts,
            new RepeatCounter(Map.of()),
            item -> {
              if (item.hasErrors()) {
                quarantined.add(item.toQuarantineItem());
              }
            });
    items.forEach(loader::addItem);
    loader.flush();
    return quarantined;
  }
}
