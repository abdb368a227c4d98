package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.ObservationBatch.ArchivedMessage;
import com.cireda.ledger.client.api.QuarantineItem;
import com.cireda.ledger.client.transport.ApiException;
import com.cireda.ledger.feeds.Instruction.IdentityEvent;
import com.cireda.ledger.feeds.Instruction.MergedIdRetraction;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Commits records in bounded batches, several at a time. Revisions make the order of facts
 * irrelevant; patients, identity events and tied revisions are applied in input order. Not
 * thread-safe.
 */
final class Loader {
  private static final int BATCH_ROW_COUNT = 5000;
  private static final int BATCH_SIZE_BYTES = 4 << 20;
  private static final int IN_FLIGHT_BATCH_COUNT_MAX = 12;

  private record Batch(
      List<LoadItem> items,
      List<Observation> facts,
      boolean hasTie,
      CompletableFuture<Void> task) {}

  private record Registration(List<LoadItem> items, CompletableFuture<Void> task) {}

  private final SourceSession session;
  private final LoadCounts counts;
  private final Consumer<QuarantineItem> onQuarantined;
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

  Loader(
      SourceSession session,
      ReadOptions options,
      LoadCounts counts,
      Consumer<QuarantineItem> onQuarantined) {
    this.session = session;
    this.counts = counts;
    this.onQuarantined = onQuarantined;
    this.options = options;
    registrar = new PatientRegistrar(session, options, counts);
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
                    options.enroll());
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

  private void addRetractions(LoadItem item, MergedIdRetraction retraction) {
    try {
      for (String mergedId :
          session
              .getPatientClient(options)
              .listMergedIds(
                  retraction.createRetraction(retraction.patientId()),
                  Instant.ofEpochSecond(retraction.eventSecond()))) {
        item.translation().addObservation(retraction.createRetraction(mergedId));
      }
    } catch (ApiException e) {
      if (!SourceSession.isRefusal(e)) {
        throw e;
      }
      item.translation().addError("the patient's merged ids cannot be read: " + e.getMessage());
    }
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
    for (LoadItem item : items) {
      for (MergedIdRetraction retraction : item.listInstructions(MergedIdRetraction.class)) {
        addRetractions(item, retraction);
      }
    }
    startBatch(items);
  }

  /** Arrival breaks ties, so a batch waits for those with which it may have one. */
  private void startBatch(List<LoadItem> items) {
    List<Observation> facts =
        session.isClaims()
            ? List.of()
            : items.stream()
                .flatMap(item -> item.translation().getObservations().stream())
                .toList();
    boolean hasTie = facts.stream().anyMatch(fact -> fact.tie() != null);
    if (hasTie || inFlight.stream().anyMatch(Batch::hasTie)) {
      Set<String> recordIds = facts.stream().map(Observation::recordId).collect(Collectors.toSet());
      inFlight.stream()
          .filter(batch ->
              batch.facts().stream().map(Observation::recordId).anyMatch(recordIds::contains))
          .forEach(batch -> Tasks.joinTask(batch.task()));
    }
    while (inFlight.size() >= IN_FLIGHT_BATCH_COUNT_MAX
        || (!inFlight.isEmpty() && inFlight.getFirst().task().isDone())) {
      finishOldestBatch();
    }
    inFlight.add(
        new Batch(
            items,
            facts,
            hasTie,
            Tasks.startTask(() ->
                Tasks.sendIsolatingRefusals(items, this::sendItems, this::isolateRefusedFacts))));
  }

  private void sendItems(List<LoadItem> items) {
    List<Observation> observations = new ArrayList<>(items.size());
    items.forEach(item -> observations.addAll(item.translation().getObservations()));
    List<QuarantineItem> quarantined =
        items.stream().filter(LoadItem::hasErrors).map(LoadItem::toQuarantineItem).toList();
    List<ArchivedMessage> archived =
        items.stream().flatMap(item -> item.listArchivedParts().stream()).toList();
    if (!observations.isEmpty() || !quarantined.isEmpty() || !archived.isEmpty()) {
      session
          .feed()
          .sendBatch(
              new ObservationBatch(
                  observations, null, quarantined.isEmpty() ? null : quarantined, null, archived));
    }
  }

  /** Saves the acceptable facts of a refused record, and quarantines it if any is left over. */
  private void isolateRefusedFacts(LoadItem item, ApiException unused) {
    List<Observation> observations = item.translation().getObservations();
    Tasks.sendIsolatingRefusals(
        List.copyOf(observations),
        facts -> session.feed().sendBatch(ObservationBatch.of(facts, null)),
        (fact, refusal) -> {
          observations.remove(fact);
          item.translation().setPartTypes(Optional.ofNullable(fact.type()).stream().toList());
          item.translation().addError("refused by the cluster: " + refusal.getMessage());
        });
    for (ArchivedMessage part : item.listArchivedParts()) {
      session.feed().sendBatch(new ObservationBatch(List.of(), null, null, null, List.of(part)));
    }
    if (item.hasErrors()) {
      QuarantineItem named = item.toQuarantineItem();
      // The patient id may be what the cluster refuses.
      Tasks.sendIsolatingRefusals(
          List.of(named),
          this::sendQuarantined,
          (_, _) ->
              sendQuarantined(
                  List.of(
                      new QuarantineItem(
                          named.quarantineId(),
                          named.file(),
                          named.line(),
                          named.cause(),
                          named.format(),
                          named.content()))));
    }
  }

  private void sendQuarantined(List<QuarantineItem> items) {
    session.feed().sendBatch(new ObservationBatch(List.of(), null, items, null));
  }

  private void finishOldestBatch() {
    Batch batch = inFlight.removeFirst();
    Tasks.joinTask(batch.task());
    for (LoadItem item : batch.items()) {
      counts.addItem(item);
      if (item.hasErrors()) {
        onQuarantined.accept(item.toQuarantineItem());
      }
    }
    completedCount += batch.items().size();
  }
}
