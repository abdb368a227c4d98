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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Commits short texts one at a time: MLLP frames and quarantined records. Thread-safe. */
public final class TextLoader {
  /** More than the messages that fit in one frame. */
  private static final long OFFSETS_PER_FRAME = 1 << 20;

  private final SourceSession session;
  private final ReadOptions options;
  private final String deliveryId = UUID.randomUUID().toString();
  private final AtomicLong frameCount = new AtomicLong();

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

  /** Commits a frame that has no delivery of its own. */
  public List<String> commitFrame(byte[] frame, Consumer<LoadCounts> onCommitted) {
    return commitFrame(frame, null, onCommitted);
  }

  /**
   * Saves or quarantines a frame and returns the causes of quarantine. The frames without a {@code
   * delivery} are one delivery, in the order of these calls.
   */
  public List<String> commitFrame(
      byte[] frame, Observation.@Nullable Delivery delivery, Consumer<LoadCounts> onCommitted) {
    // The source's time zone may change while a listener runs.
    var loader = new TextLoader(session.refreshSource(), options);
    var counts = new LoadCounts();
    List<QuarantineItem> quarantined =
        loader.saveFrame(
            frame,
            delivery != null
                ? delivery
                : new Observation.Delivery(deliveryId, frameCount.getAndIncrement()),
            counts);
    onCommitted.accept(counts);
    return Stream.concat(
            quarantined.stream().map(QuarantineItem::cause),
            Stream.ofNullable(counts.firstClusterCause))
        .toList();
  }

  private List<QuarantineItem> saveFrame(
      byte[] frame, Observation.Delivery delivery, LoadCounts counts) {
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
            commitItems(
                translateRecords(
                    "mllp",
                    Format.HL7V2,
                    readRecords(null, Format.HL7V2, frame, options),
                    delivery.id(),
                    delivery.offset() * OFFSETS_PER_FRAME),
                counts);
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
    LoadItem item = LoadItem.translateRecord("mllp", Format.HL7V2, record);
    return commitItems(
        List.of(
            MllpFrames.isInterrupted(text) ? item.distinguishDelivery(delivery.toString()) : item),
        counts);
  }

  /** HL7 messages get successive offsets from {@code firstOffset}. */
  private static List<LoadItem> translateRecords(
      String file, Format format, List<FeedRecord> records, String deliveryId, long firstOffset) {
    var items = new ArrayList<LoadItem>();
    for (FeedRecord record : records) {
      var delivery = new Observation.Delivery(deliveryId, firstOffset + items.size());
      items.add(
          LoadItem.translateRecord(
              file, format, format == Format.HL7V2 ? record.withDelivery(delivery) : record));
    }
    return items;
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
      List<FeedRecord> records =
          correction == null
              ? readRecords(
                  item.namespace(),
                  format.get(),
                  item.content().getBytes(StandardCharsets.UTF_8),
                  options.withEncoding(StandardCharsets.UTF_8))
              : readRecords(item.namespace(), format.get(), correction, options);
      items =
          translateRecords(
              item.file(), format.get(), records, LoadItem.computeDigest(item.quarantineId()), 0);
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

  private List<FeedRecord> readRecords(
      @Nullable String namespace, Format format, byte[] content, ReadOptions contentOptions)
      throws IOException {
    List<FeedRecord> records = new ArrayList<>();
    contentOptions
        .createReader(
            new ImportPlan.InputFile(Path.of(""), format, false, null),
            session,
            new References(new StoredIdentifiers(new DependencyClient(session)))
                .addBaseUrl(namespace),
            TextEnd.COMPLETE)
        .readRecords(
            TextFiles.openText(
                new ByteArrayInputStream(content), contentOptions.getCharset(format)),
            records::add);
    if (records.isEmpty()) {
      throw new IOException("there is no record to load");
    }
    return records;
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
