package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.feeds.Instruction.IdentityEvent;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits records in bounded batches, several at a time. Patients, identity events, the revisions
 * of a record and quarantine items are applied in input order. Not thread-safe.
 */
final class Loader {
  private static final int BATCH_ROW_COUNT = 5000;
  private static final int BATCH_SIZE_BYTES = 4 << 20;
  private static final int IN_FLIGHT_BATCH_COUNT_MAX = 12;

  /** Order keys that no record id can equal. */
  private static final String TIE_KEY = "\0tie";

  private static final String QUARANTINE_KEY = "\0quarantine";

  /** Batches that share one of their {@code orderKeys} commit in input order. */
  private record Batch(
      List<LoadItem> items,
      Set<String> orderKeys,
      BatchSender sender,
      CompletableFuture<Void> task) {}

  private record Registration(List<LoadItem> items, CompletableFuture<Void> task) {}

  private final SourceSession session;
  private final LoadCounts counts;
  private final RepeatCounter repeats;
  private final Consumer<LoadItem> onSaved;
  private final ReadOptions options;
  private final PatientRegistrar registrar;
  private final List<LoadItem> previewedItems = new ArrayList<>();
  private final Deque<Batch> inFlight = new ArrayDeque<>();
  private List<LoadItem> openItems = new ArrayList<>();

  /** The batch whose patients are being registered while the next is read. */
  private @Nullable Registration registration;

  private int openRowCount;
  private long openSizeBytes;
  private long completedCount;
  private String completedRequestKey;

  /** Loaders with an equal {@code inputId}, {@code requestKey} and input change the ledger once. */
  Loader(
      SourceSession session,
      ReadOptions options,
      String inputId,
      String requestKey,
      LoadCounts counts,
      RepeatCounter repeats,
      Consumer<LoadItem> onSaved) {
    completedRequestKey = requestKey;
    this.session = session;
    this.counts = counts;
    this.repeats = repeats;
    this.onSaved = onSaved;
    this.options = options;
    registrar = new PatientRegistrar(session, options, inputId, counts);
  }

  /** Checks a patient ahead of the records that refer to it. The item must still be added. */
  void previewPatient(LoadItem item) {
    previewedItems.add(item);
    if (previewedItems.size() == PatientClient.MAX_STATEMENT_COUNT) {
      flushPreviews();
    }
  }

  void flushPreviews() {
    registrar.registerPatients(previewedItems, options.enroll());
    previewedItems.clear();
  }

  void addItem(LoadItem item) {
    List<IdentityEvent> events = item.listInstructions(IdentityEvent.class);
    if (!events.isEmpty()) {
      sendOpenBatch();
      finishRegistration();
      // An event reaches the ids that were merged when it was first saved.
      inFlight.stream()
          .filter(batch ->
              batch.items().stream()
                  .flatMap(sent -> sent.translation().getObservations().stream())
                  .anyMatch(row -> row.event() != null))
          .forEach(batch -> Tasks.joinTask(batch.task()));
      var items = new ArrayList<>(List.of(item));
      // A changed id joins the member of the old one.
      registrar.registerPatients(
          items, options.enroll() && events.getFirst().kind() != IdentityEvent.Kind.RENAME);
      applyIdentityEvents(items.getFirst());
      startBatch(items);
      return;
    }
    openItems.add(item);
    openRowCount += Math.max(1, item.translation().getObservations().size());
    openSizeBytes += item.record().sizeBytes();
    if (openRowCount >= BATCH_ROW_COUNT || openSizeBytes >= BATCH_SIZE_BYTES) {
      sendOpenBatch();
    }
  }

  /** Returns once every added record is committed or quarantined. */
  void flush() {
    sendOpenBatch();
    finishRegistration();
    while (!inFlight.isEmpty()) {
      finishOldestBatch();
    }
  }

  /** Returns how many of the first records added need nothing more. */
  long getCompletedCount() {
    return completedCount;
  }

  /** Returns the {@code requestKey} of a loader that continues after the completed records. */
  String getCompletedRequestKey() {
    return completedRequestKey;
  }

  /** Keeps the quarantine items of two files in two entries, whose times order their replay. */
  void finishFile() {
    if (openItems.stream().anyMatch(LoadItem::hasErrors)) {
      sendOpenBatch();
    }
  }

  private void applyIdentityEvents(LoadItem item) {
    for (IdentityEvent event : item.listInstructions(IdentityEvent.class)) {
      try {
        boolean changed =
            session
                .getPatientClient(options)
                .sendIdentityEvent(
                    event.kind().name().toLowerCase(Locale.ROOT),
                    event.patientId(),
                    event.otherPatientId(),
                    Instant.ofEpochSecond(event.eventSecond()),
                    options.enroll(),
                    LoadItem.computeDigest(item.record().content().get()),
                    event.isLocalTime());
        counts.identityChangeCount += changed ? 1 : 0;
      } catch (ApiException e) {
        if (!SourceSession.isRefusal(e)) {
          throw e;
        }
        item.translation().addError("the identity change was refused: " + e.getMessage());
      }
    }
    registrar.clearCache();
  }

  private void sendOpenBatch() {
    if (openItems.isEmpty()) {
      return;
    }
    List<LoadItem> items = openItems;
    openItems = new ArrayList<>();
    openRowCount = 0;
    openSizeBytes = 0;
    finishRegistration();
    registration =
        new Registration(
            items, Tasks.startTask(() -> registrar.registerPatients(items, options.enroll())));
  }

  private void finishRegistration() {
    if (registration == null) {
      return;
    }
    Tasks.joinTask(registration.task());
    List<LoadItem> items = registration.items();
    registration = null;
    startBatch(items);
  }

  private void startBatch(List<LoadItem> items) {
    SkippedLines.markLinkedLines(session.patients(), items);
    items.replaceAll(repeats::distinguishRepeat);
    Set<String> orderKeys = listOrderKeys(items);
    String requestKey = completedRequestKey;
    for (Batch batch : inFlight) {
      if (!Collections.disjoint(orderKeys, batch.orderKeys())) {
        Tasks.joinTask(batch.task());
        if (batch.orderKeys().contains(TIE_KEY)) {
          requestKey = batch.sender().getNextRequestKey();
        }
      }
    }
    while (inFlight.size() >= IN_FLIGHT_BATCH_COUNT_MAX
        || (!inFlight.isEmpty() && inFlight.getFirst().task().isDone())) {
      finishOldestBatch();
    }
    var sender = new BatchSender(session.feed(), repeats, requestKey);
    inFlight.add(
        new Batch(items, orderKeys, sender, Tasks.startTask(() -> sender.commitItems(items))));
  }

  private static Set<String> listOrderKeys(List<LoadItem> items) {
    Set<String> keys = new HashSet<>();
    for (LoadItem item : items) {
      if (item.hasErrors()) {
        keys.add(QUARANTINE_KEY);
      }
      for (Observation fact : item.translation().getObservations()) {
        keys.add(fact.recordId());
        if (fact.groupPrefix() != null) {
          keys.add(fact.groupPrefix());
        }
        if (fact.event() != null && fact.event().listId() != null) {
          keys.add(fact.event().listId());
        }
        if (fact.tie() != null) {
          keys.add(TIE_KEY);
        }
      }
    }
    return keys;
  }

  private void finishOldestBatch() {
    Batch batch = inFlight.removeFirst();
    Tasks.joinTask(batch.task());
    for (LoadItem item : batch.items()) {
      counts.addItem(item);
      onSaved.accept(item);
    }
    counts.addClusterCauses(batch.sender().getClusterCauses());
    completedCount += batch.items().size();
    if (batch.orderKeys().contains(TIE_KEY)) {
      completedRequestKey = batch.sender().getNextRequestKey();
    }
  }
}
